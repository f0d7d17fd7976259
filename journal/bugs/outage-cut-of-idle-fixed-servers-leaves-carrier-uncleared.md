# An idle server with fixed addresses let a BYE run out in a cut

**Found by.** The model that fixed [cuts of the uplink](../timers-in-our-own-faults.md), by leaving the other calls out of a script. `test/repro/outage-cut-of-idle-fixed-servers-leaves-carrier-uncleared` shows it.

**How it showed.** The only call ends as all servers lose their uplink for 45 s. The carrier gets no BYE, and stays in the call. With floating addresses it gets it.

**Cause.** A server at a fixed address that carries no audio and has few ends never finds itself cut off, since no other could do better. So its BYE runs out after 32 s.

**Fix.** At a fixed address, a carrier's BYE that times out is sent anew if all of its trunk's hosts were down at one of its copies, for up to 10 minutes. The trunk's probes find a cut within 23 s.

**Cost.** The calls of a carrier that has really failed stay in the store for as long, and each sends a BYE every 4 s. They are no more than were up when it failed. That was not measured at full size.

**What is left.** A carrier that has never answered OPTIONS is never found to be down.

**Test.** `TestACarrierGetsItsByeAfterACutOfAnIdleFixedServer`, and the script.
