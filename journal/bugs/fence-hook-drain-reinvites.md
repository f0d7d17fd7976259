# A drain by way of a slow hook sent re-INVITEs

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-hook-drain-reinvites`.

**How it showed.** With a hook that takes 1 s, every end on the address got a re-INVITE, though its audio never paused.

**Cause.** The old holder's anchor goes on relaying for a moment, but its packets go to the heir first. So it reported that its end had stopped, and the call sent OPTIONS. The answer went to the old holder, which reads no SIP, and a re-INVITE followed.

**Fix.** An anchor on a released address reports no silence.

**Test.** `TestAGiverPassesAudioOnUntilTheAddressIsDrawnAndReportsNoStop`. The script counts no re-INVITE.

**Cost.** None.

**What failed, or is left.** The first guess was that the move itself made the calls probe. Telling them of it only after the hook changed nothing, and was taken out.
