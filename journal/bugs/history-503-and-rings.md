# A call got 503, and then rang

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** After the store had stalled for 6 s, 15 of 137 calls that a carrier had been refused rang their phone.

**Cause.** Each copy of an INVITE looked its phone up and was placed by itself. One copy was refused at the carrier's server, and another admitted at the phone's. A refusal is not stored, so nothing joined the two.

**Fix.** A new call is decided once (`server/edge/placing.go`).

- The first placement holds for every copy and replay, while that server lives. A count in the message tells a copy from a call that was passed back.
- The deciding server remembers its refusal. Any other refuses only after the 4 s of patience, and only if the store has no such call.
- A write that is answered after those 4 s counts as overdue, whether or not the timer has run.
- The holder of the caller's address sees every response. It drops a refusal that follows an admission, and has the call ended if an admission follows a refusal.

**Test.** `TestCopiesOfAnInviteShareOneDecision` in `internal/sim`. At first the call ignored the order of the last rule, which `TestCallThatIsAdmittedAfterItsRefusalIsEnded` now shows. The script is `test/repro/history-503-and-rings`.

**Cost.** A call that was placed beyond a blocked link now gets 503 after 4 s, where a replay used to start it at the first server. A server that has just inherited an address waits out those 4 s in a stall of the store, rather than refuse at once.

**What is left.** If the address changes holder between two copies, and the new holder is overloaded, the callee can ring for one round trip before it is cancelled. Only asking the store before each refusal would narrow that, and a refusal must be cheap.
