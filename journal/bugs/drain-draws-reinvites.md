# A drain with floating addresses drew re-INVITEs

**Found by** a run of all scripts, in the script of [a bug that is fixed](fence-stop-beside-aside.md).

**How it showed.** A server with 300 calls got SIGTERM, and drained to the only other. Up to 145 of the 600 ends then got a re-INVITE, in about two runs of three. No call was lost, and the gaps stayed under 200 ms.

**Cause.** The heir's own four phones had been switched off 4 s earlier, so it doubted that it reached any end. When it next heard one, 1.2 s after the move, it told the calls of all its addresses of an outage of 5 s.
That included the address that the other server had served all along. Its ends counted as missing and were sent OPTIONS. Each whose 200 came before its anchor's report got a re-INVITE.
A BYE in the next seconds also counted as late by that outage.

**Fix.** A time without answers concerns an address only from its handover, if the giver had no doubt of its own and had had 1.4 s in which to form one (`shareOf`).
If all servers lose the ends, the whole time still counts, since bills depend on that.

**What failed.** The first guesses were a regression, a hang-up that crossed the probes, and a late first report from the new holder. A build that printed each event of each call showed that the report came within 50 ms, and what came after it.

**Test.** `TestAnAbsenceSparesTheTimeInWhichAnAddressWasServedElsewhere`, and `test/repro/fence-stop-beside-aside`, which showed the bug in 3 runs of 3 before the fix and in none of 4 after it.

**Cost.** None in speed or in the stored format. Where an address is spared, the other servers are told address by address, in a message that c33e5c9 and 1bec263 ignore.
