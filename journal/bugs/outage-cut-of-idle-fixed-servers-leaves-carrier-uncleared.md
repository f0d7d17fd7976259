# An idle server with fixed addresses lets a BYE run out in a cut

**Open.**

**Found by.** The model that fixed [cuts of the uplink](../timers-in-our-own-faults.md), by leaving the other calls out of a script. `test/repro/outage-cut-of-idle-fixed-servers-leaves-carrier-uncleared` shows it.

**How it shows.** The only call ends as all servers lose their uplink for 45 s. The carrier gets no BYE, and stays in the call. With floating addresses it gets it.

**Cause.** A server at a fixed address that carries no audio and has few ends never finds itself cut off, since no other could do better. So its BYE runs out after 32 s.

**What to try.** Repeat a carrier's BYE for as long as its host is down, up to 10 minutes. That keeps every ended call of a carrier that has really failed in the store for as long, which needs a test at full size.
