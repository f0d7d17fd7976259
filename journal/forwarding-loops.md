# Forwarding loops through a carrier

**Problem.** A desk forwards to a mobile that forwards to the desk. Each round is a new call, so a hunt's own check never saw it. One call made 50 calls to the carrier and took all 100 of the tenant's lines. With a group of three mobiles it made 75.

| Option | Result |
|---|---|
| Rely on Max-Forwards, or on a header of our own | A carrier that crosses the mobile network resets the one and drops the other. |
| Refuse a call whose `Diversion` names the dialled number | Some carriers name it in every call, so honest calls would fail. It is kept only from the third mention on, which gives a quick 482 after 3 calls. |
| Refuse a second forward with the same caller and number | Withheld callers, and carriers that show one number for all, look just so. |
| Count those forwards in the ledger, and have the excess wait | Chosen. 8 calls without any header, and 9 for the group. 40 honest calls at once with one number, each answered after 3 s, all connect within 25 s. With 40 numbers none waits. |

**Why waiting works.** No content tells a loop's call from an honest one. But a loop makes no new call while we hold one back, and none of its calls is ever answered, whereas honest calls are answered and make room.

**The count** is one more scope in the write that already counts a call's lines. So it holds across servers and takeovers, and costs a call that does not wait no write. A waiting call takes two writes a second.

**The limit** follows `max_calls`. A fixed 8 would throttle a large tenant whose carrier shows one number for all callers. A loop takes two lines a round, so it gets a sixth of them.

**Not covered.** A loop in which something answers each round before it forwards, through a carrier that also drops `Diversion`, is bounded only by `max_calls`. So is one that invents a new caller's number each round.

**Tests.** `TestALoopThroughACarrierLeavesTheLinesFree`, `TestALoopThroughAGroupDoesNotMultiply`, `TestABusyForwardIsNoLoop`, and `test/repro/field-forward-loop-takes-all-lines`.
