# A call-back is lost, and counts as `called_back`, if the agent's leg ends in the seconds before the customer is dialled

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The customer is never dialled, and the report says `called_back: 1`.

**Cause.** internal/call/callback.go callbackTaken drops the ticket and counts it at the agent's answer, and not with the customer's INVITE.

**Fix.** The call keeps its hold on the ticket after the agent's answer. It drops and counts the ticket only when the caller's end rings, answers or refuses. Below level 3 it does as before, since an older heir would call twice. The first plan was to drop it when the INVITE leaves, but a dead carrier would then have used up every call-back.

**Test.** `TestACallbackStaysUntilItsCallerIsReached`. [The script](../../test/repro/centre-callback-lost-when-agent-hangs-up) has the steps.

**Cost.** One more save for each call-back. A caller whose carrier rings it without saying so is called again if the agent hangs up first.
