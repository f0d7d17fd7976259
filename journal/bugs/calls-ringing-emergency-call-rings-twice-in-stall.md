# An emergency call rang twice if its trunk's server was lost while the store took no writes

**Found by** a model that tested the fixes of emergency calls and had written none of the code.

**How it showed.** One member's disk is full, and 911 rings through another server, which is killed. About 3 s later the service gets a second call. The first is cleared, even if it has been answered meanwhile.

**Cause.** The responses to the first INVITE go to the trunk's address, which has no holder until a fence can be written. So the call [dials anew from its own server](calls-emergency-fails-with-trunks-server-in-stall.md). Before that fix it rang once, and was not connected for as long as the store took no writes.

**Options.**

| Option | Outcome |
|---|---|
| Repeat the first INVITE from the new address | RFC 3261 §17.2.1 has a server transaction repeat its response, and §18.2.2 sends that where the first request came from. A carrier that does so gives us nothing, and the second call would start later. |
| Leave the first call up beside the second | It rings twice all the same, and whoever answers the first hears silence for 32 s. |
| Let the standby, which has a loan of the address for audio, pass SIP on to the calls' owners | This would work for floating addresses that have a standby. It changes what a loan allows, and so the gate and its model. |
| Ask in the early dialog, from the new address | Chosen. |

**Fix.** The call sends the service an ACK and a re-INVITE in the early dialog, each second (`call/leg/rejoin.go`). RFC 3261 §14.2 has an end refuse that with 500 while it rings, and some say 491. Once it has answered, it accepts, and that 200 stands for the lost one.
After any other refusal, or 4 s without a response, the call is dialled anew as before. The same holds for a lost fixed address. It needs level 5, since an older heir would not go on asking.

**What failed.** The first form waited 2 s, and the script still had two calls. The re-INVITE had spent 1 s of that waiting for the lost server to say that it had sent the first INVITE. A call that goes round a server no longer waits for that.

**Cost.** An answer is up to 1 s late. A carrier that ignores all but its trunk's address puts the next try off by 4 s. An end that wrongly accepts a re-INVITE while it rings is billed from then.

**What is left.** A service that has sent no response with a tag, that has forked, or whose early media has lost its anchor, is still dialled anew. Its early media could not be moved before its answer, and a caller may already be talking in it.
Where addresses move, that breaks P12, by which nobody rings twice. It is [an open bug](untagged-emergency-call-is-dialled-twice-in-stall.md).

**Test.** `TestAnEmergencyCallRingsOnceThoughItsTrunksServerIsLost`, and the script of this name.
