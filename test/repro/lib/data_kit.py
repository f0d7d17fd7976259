"""The build from before members compared their histories, for mixed clusters and roll-backs."""

import os
import subprocess

from . import harness as h

EARLIER = "c33e5c9"


def earlier() -> str:
    """STAYLINE_EARLIER names a ready binary."""
    if "STAYLINE_EARLIER" in os.environ:
        return os.environ["STAYLINE_EARLIER"]
    with h.scratch() as folder:
        subprocess.run(f"git archive {EARLIER} | tar -x -C {folder}", shell=True, check=True)
        return h.build(folder, "./cmd/stayline", f"stayline-{EARLIER}")
