# A call-back's transfer was reported as made, and its customer was then cancelled

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** The agent sent REFER on a call-back that did not ring yet. It was told of success at once and hung up, so the colleague never got the customer.

**Cause.** [An earlier fix](centre-transferred-callback-lost.md) puts such a join off. A REFER on the call-back itself takes another way, which reports success just before the join.

**Fix.** That way waits too, before it reports anything.

**Test.** `TestACallbackIsNotReportedAsHandedOnBeforeItRings`, and the script of this name.
