# A 302's `maddr` was ignored

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** A routing server named the cheap carrier in `maddr`, and the call left on the dear one.

**Cause.** Only the Contact's host was compared with the trunks.

**Fix.** `maddr` replaces the host, as RFC 3261 §19.1.1 says.

**Test.** `TestARedirectionKeepsItsMaddrAndTheCallersHeaders`. The script is `test/repro/field-redirect-ignores-maddr`.
