# A server that had just started refused a new call after a plain takeover

**Found by** CI, in the tests with real phones.

**How it showed.** A phone on TCP or TLS called 60 ms after its connection had been adopted, and the call failed. The heir was 2 s old, and there had been no outage.

**Cause.** It came with the fix for [old INVITEs at an heir](history-old-invite-rings-at-heir.md). A server under 5 s old assumed an outage before its start, and dated each adopted connection's first bytes from that.

**Fix.** It assumes none for a peer that the last holder has heard since this server started, since it would have seen any later outage itself.

**Test.** `TestConnectionsOutliveTheirServer` failed in both of its cases without the fix.

**Cost.** None.
