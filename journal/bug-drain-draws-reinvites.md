# A drain with floating addresses draws re-INVITEs

**Found by** a run of all scripts, in the script of [a bug that is fixed](bug-fence-stop-beside-aside.md).

**How it showed.** A server with 300 calls got SIGTERM, and drained to the only other. Up to 145 of the 600 ends then got a re-INVITE, in about two runs of three. No call was lost, and the gaps stayed under 200 ms.

**Cause.** Only partly traced. In a build that printed its stack, the re-INVITE came 1.2 s after the address had moved, from `Presence.probed`: the end had been sent OPTIONS, and the response had settled nothing. Why a talking end was probed is not known. The new holder's first report may come too late.

**What was tried.** The first guess was a regression, but all seven builds from 0d40c38 on showed it, that one in 3 runs of 3. The second was that the load's hang-up crossed the probes, but 6 s more of talk changed nothing. No re-INVITE came from `Recovery.Repair`. No fix was built.

It is open.

**Test.** `test/repro/fence-stop-beside-aside`.
