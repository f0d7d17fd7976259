# A 302's `maddr` was ignored

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** A routing server named the cheap carrier in `maddr`, and the call left on the dear one.

**Cause.** Only the Contact's host was compared with the trunks.

**Fix.** The trunks at `maddr` come first, as RFC 3261 §19.1.1 says, and then those of the host. At first `maddr` replaced the host, and a tester showed that a Contact with a trunk's domain and one of its gateways was then ignored (`test/repro/field-redirect-with-maddr-loses-named-trunk`).

**Test.** `TestARedirectionKeepsItsMaddrAndTheCallersHeaders`. The script is `test/repro/field-redirect-ignores-maddr`.
