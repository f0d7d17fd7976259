# The spare trunk's early media does not reach an emergency caller

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** The first host sent 100 Trying and died. The spare played an announcement as early media, and the caller had only 180, also after the dead host was given up.

**Cause.** `dialler.progressed` counts the overdue leg, which never rang, as a second callee. Nothing looks again when that leg leaves.

It is open.

**Test.** The script is `test/repro/calls-emergency-early-media-lost-on-spare`.
