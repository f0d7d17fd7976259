# A recorded call had no common codec for 10 s

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** The caller had been moved to G.711. The agent had only G.729, and refused each re-INVITE with 500.

**Cause.** The first fix for [an unrecorded transferee](centre-wideband-transferee-unrecorded.md) moved one end on a guess. Undoing that was not enough: the caller does not follow the agent's answer while the agent is being asked to change.

**Fix.** Nobody is asked to change for a recording until the two share a codec.

**Test.** `TestAnEndThatHasAnsweredWithOneLawMayBeRecordedInTheOther`, and the script of this name.
