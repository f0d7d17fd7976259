# A promised call-back is never made, and counts as `called_back`, if the tenant's or the trunk's lines are full at its turn

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The customer's number is never dialled. The agent is told that the customer did not answer, the ticket is gone, and the report says `called_back: 1`.

**Cause, as read in the code:** internal/call/callback.go callbackTaken drops the ticket and counts it when the agent answers. internal/call/limits.go counted then refuses the carrier's leg, and internal/call/queue/callback.go Callback.Next takes any failure for the customer's.

**Test.** [The script](../../test/repro/centre-callback-lost-when-lines-are-full) has the steps, and is expected to fail.
