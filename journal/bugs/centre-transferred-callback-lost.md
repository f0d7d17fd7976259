# A call-back that was handed on was lost if the carrier then failed

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** The agent joined it with a colleague's call before it rang. The carrier gave 503, and it counted as made.

**Cause.** [An earlier fix](centre-transferred-callback-made-twice.md) gave the ticket up at the transfer.

**Fix.** The transfer waits until the caller's phone rings or is answered. If the call fails first, the ticket stays and the transfer is refused.

**Test.** `TestACallbackThatFailsWhileItIsHandedOnKeepsItsPlace`. [The script](../../test/repro/centre-transferred-callback-lost) has the steps.

**Cost.** The transfer is also refused if nothing rings for 10 s.
