# A server that restarts in a stall of the disks has the only healthy server fenced

**Fixed.**

**Who found it.** A model that tested the cluster on stalled disks and had written none of it.

**How it showed:** with two servers, the members' disks stalled for 9 s, in which one server was killed and started. Just after the stall it fenced the other, which had all the calls.

**Cause:** the healthy server had asked to be replaced, since its writes hung, and was the only one to ask. Heartbeat.SharesStall kept a server from granting that only after a slow write of its own. A new incarnation has had none, and nor has one that was paused.

**Fix.** A server needs evidence that the store works: 4 s of quick heartbeats, at most 2 s apart.

**Test.** `TestServerThatHasNotBeenWritingGrantsNoReplacement`, and [the script](../../test/repro/gray-restart-in-stall-fences-healthy-server).

**Cost.** A server that asks to be replaced waits up to 4 s longer if all the others have just started or woken. One whose lease has lapsed does not.
