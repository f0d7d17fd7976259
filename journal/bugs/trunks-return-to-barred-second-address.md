# A trunk kept returning to a fixed address that its carrier had barred

**Fixed.**

**Who found it.** A model that tested fresh fixes, and had written none of them.

**How it showed.** The server had two addresses. The trunk returned every 35 s, and was down for up to 18 s.

**Cause.** The server probed from its first address, and not from the one that the trunk had left.

**Fix.** It probes from that one.

**Test.** `test/repro/trunks-return-to-barred-second-address`
