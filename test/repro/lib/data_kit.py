"""Earlier releases, for mixed clusters and roll-backs."""

import os
import subprocess

from . import harness as h

LAST = "b9838188"


def earlier(commit: str = LAST) -> str:
    """STAYLINE_EARLIER names a ready binary."""
    if "STAYLINE_EARLIER" in os.environ:
        return os.environ["STAYLINE_EARLIER"]
    with h.scratch() as folder:
        subprocess.run(f"git archive {commit} | tar -x -C {folder}", shell=True, check=True)
        return h.build(folder, "./cmd/stayline", f"stayline-{commit}")
