# A quiet call got the heir of a fixed drain fenced

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** After a drain with fixed addresses, two phones behind NAT paused for 5 s. Healthy standbys were fenced in turn, and the call stayed silent.

**Cause.** A NAT drops the heir's probes. Only audio in the last second excused that. The call's own re-INVITE to a quiet end also made it a target that had to answer.

**Fix.** The heir remembers the ends that a drain has brought. Once audio has followed, their silence no longer counts, however they became targets.

**Test.** `TestTheHeirOfAFixedDrainIsNotCutOffWhenItsCallFallsQuiet`. The script is `test/repro/fence-fixed-drain-quiet-call-fences-heir`.

**Guessed wrongly.** The first fix marked the probes' targets, and the script still failed: the target was dropped, and the re-INVITE made a new one.

**What is left.** An heir that has no phone or carrier of its own, and whose only calls are behind NAT and send no packet at all after the drain, cannot be told from one that is cut off.
