# A BYE in a frozen server's socket did not date the hang-up

**Found by** a model that went through the exceptions to the promises.

**How it showed.** An end that hung up while its server was frozen was billed only until the freeze.

**Cause.** The BYE counted as late, since its earlier copies might have been lost.

**Fix.** It now has the kernel's time. And only a request's second copy follows the one before it by 0.5 s, so such a pair shows that the first is the first.

**Test.** `TestByeThatLayInAFrozenServersSocketIsBilledToItsFirstCopy`.

**Cost.** The record of a late BYE waits 0.1 s for the next copy. An end on a connection, or with another T1, is billed as before.
