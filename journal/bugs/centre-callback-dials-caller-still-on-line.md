# A call-back was dialled while its caller still heard the promise

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** An agent came free just after the key. The caller's line was busy with its own call, and the call-back was spent.

**Cause.** The ticket became a request before the prompt, and nothing tied it to the call.

**Fix.** The caller's call has a hold until its script ends, and the call-back waits for that to go before it plays its prompt and dials. A caller who holds is not played the promise, so it cannot keep an agent waiting. It needs level 3.

**Rejected.** Hiding the request for that time would let later callers take its agent.

**Test.** `TestACallbackIsNotDialledWhileItsCallerHearsThePromise`. Its first form passed without the fix, because all prompts have one length there. [The script](../../test/repro/centre-callback-dials-caller-still-on-line) has the steps.

**Cost.** Each call-back reads the ledger once more.
