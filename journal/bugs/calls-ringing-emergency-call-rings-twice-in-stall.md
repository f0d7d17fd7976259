# An emergency call rings twice if its trunk's server is lost while the store takes no writes

**Open.** **Found by** a model that tested the fixes of emergency calls and had written none of the code.

**How it shows.** One member's disk is full, and 911 rings through another server, which is killed. About 3 s later the service gets a second call. The first is cleared, even if it has been answered meanwhile.

**Cause.** The responses to the first INVITE go to the trunk's address, which has no holder until a fence can be written. So the call [dials anew from its own server](calls-emergency-fails-with-trunks-server-in-stall.md). Before that fix it rang once, and was not connected for as long as the store took no writes.

**Options, of which none was built.**

| Option | Why not |
|---|---|
| Repeat the first INVITE from the new address | RFC 3261 §17.2.1 has a server transaction repeat its response, and §18.2.2 sends that where the first request came from. A carrier that does so gives us nothing, and the second call would start later. |
| Leave the first call up beside the second | It rings twice all the same, and whoever answers the first hears silence for 32 s. |
| Let the standby, which has a loan of the address for audio, pass SIP on to the calls' owners | This would work for floating addresses that have a standby. It changes what a loan allows, and so the gate and its model. |

**Test.** `test/repro/calls-ringing-emergency-call-rings-twice-in-stall`, which is expected to fail.
