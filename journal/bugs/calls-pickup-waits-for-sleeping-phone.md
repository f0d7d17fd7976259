# A pickup waited for a phone that had dropped off the network

**Found by.** A model that tested the fixes for cuts and owners on the real program, and had written none of them, found it with `test/repro/calls-pickup-waits-for-sleeping-phone`.

**How it showed.** A pickup from another server took 4.6 s if the call also rang a phone on TCP that had just gone.

**Cause.** A pickup or an attended transfer has the other call handed over, and the [barrier between owners](../one-barrier-between-owners.md) waited for that phone.

**Fix.** A call that has waited for 0.3 s stays where it is, and has the call that asked for it come instead. That needs both servers to run this release.

**What was not chosen.** The barrier could overlook a first INVITE, which an heir would repeat anyway. That argument has [broken the promise before](old-reply-reaches-an-end-after-the-claim.md).
The asker could go by itself after a while, but with a slow store the two calls would keep crossing.

**Test.** `TestACallThatCannotBeHandedOverSoonHasItsAskerCome`. In the script the pickup takes 0.3 s.
