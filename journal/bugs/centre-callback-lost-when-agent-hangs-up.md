# A call-back is lost, and counts as `called_back`, if the agent's leg ends in the seconds before the customer is dialled

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The customer is never dialled, and the report says `called_back: 1`.

**Cause, as read in the code:** internal/call/callback.go callbackTaken drops the ticket and counts it at the agent's answer, and not with the customer's INVITE.

**Test.** [The script](../../test/repro/centre-callback-lost-when-agent-hangs-up) has the steps, and is expected to fail.
