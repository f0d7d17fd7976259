# A promised call-back is never made, and counts as `called_back`, if the tenant's or the trunk's lines are full at its turn

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The customer's number is never dialled. The agent is told that the customer did not answer, the ticket is gone, and the report says `called_back: 1`.

**Cause.** internal/call/callback.go callbackTaken drops the ticket and counts it when the agent answers. internal/call/limits.go counted then refuses the carrier's leg, and internal/call/queue/callback.go Callback.Next takes any failure for the customer's.

**Fix.** The call keeps its hold on the ticket after the agent's answer. It drops and counts the ticket only when the caller's end rings, answers or refuses. Below level 3 it does as before, since an older heir would call twice.

Keeping the ticket was not enough. At the head of the line it would take every free agent, while the callers who have the lines wait behind it. So a call-back that could not be made leaves a note, and surveys pass it over until that runs out. With no line free, the note covers all the queue's call-backs, or they would fail in turn. After any other failure it covers one ticket, for a quarter of its age, so that one bad number neither holds up the others nor rings agents all day.

**Test.** `TestACallbackStaysUntilItsCallerIsReached` and `TestACallbackThatIsPutOffHoldsNobodyUp`. [The script](../../test/repro/centre-callback-lost-when-lines-are-full) has the steps.

**Cost.** While the lines are full, one agent of the queue takes a call-back in vain about every 10 s, and later callers go first.
