# Several limits still refused or dropped an emergency call

**Fixed.**

**Who found it.** A model that [listed the limits in the code](../emergency-limits.md), and tried an emergency call at them.

**How it showed, and the fixes.** The cause is the same in each row: the rule did not ask whether the call seeks help.

| Limit | What happened | Now |
|---|---|---|
| 10 forwards on a path, or 8 numbers that point at one another | 482 | The way to a service passes both. The hunt finds a true loop of numbers. |
| No port for a moment | 503 | Each end asks again for 4 s. |
| 32 codecs in an offer | G.711 behind those was not read, and the call failed. | It is always read. |
| No PRACK for 32 s | 504, and the service got CANCEL. | The response is repeated until the service answers. |
| Three refusals of a new anchor | The call was cleared. | It stays, and the offer is repeated every 4 s. |
| The ringing caller's fixed address dies | 503 | It rings on, if the caller has a way from another address. |
| A `no_answer` that reaches a second service through a group | It was not tried while the first rang. | It is tried beside it. |

The opposite mistake was in queues: an agent could be the tenant's own number that leads to a panic group, so that each waiting caller rang 911. Such an agent now gets no offers.

**Test.** `internal/call/emergency_limits_test.go` has one for each, which failed without its fix.

**Cost.** An emergency call that can get no port at all has its 503 after 4 s, and not at once. A CANCEL to a dead fixed address is not heard, so the service then rings for nobody.
