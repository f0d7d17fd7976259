"""Makes a test tone, or checks that a growing recording gets a second of one.

Usage: tone.py make|heard HERTZ FILE
"""

import array
import cmath
import math
import sys
import time
import wave
from pathlib import Path

RATE = 8000
FRAME = RATE // 50


def make(hertz: int, path: Path) -> None:
    second = array.array("h", (int(8000 * math.sin(math.tau * hertz * i / RATE)) for i in range(RATE)))
    with wave.open(str(path), "wb") as out:
        out.setparams((1, 2, RATE, 0, "NONE", ""))
        out.writeframes(second.tobytes() * 120)


def is_tone(hertz: int, frame: "array.array[int]") -> bool:
    component = sum(cmath.rect(sample, math.tau * hertz * i / RATE) for i, sample in enumerate(frame))
    return 2 * abs(component) ** 2 / FRAME > 0.8 * sum(sample * sample for sample in frame) > 0


def heard(hertz: int, path: Path) -> bool:
    """A phone that gets no audio writes nothing, so only what is added from now on counts."""
    before = path.stat().st_size
    time.sleep(1.5)
    fresh = array.array("h", path.read_bytes()[before:])
    return sum(is_tone(hertz, fresh[at : at + FRAME]) for at in range(0, len(fresh), FRAME)) >= RATE // FRAME


if __name__ == "__main__":
    action, pitch, file = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
    if action == "make":
        make(pitch, file)
    else:
        sys.exit(not heard(pitch, file))
