# A connection that an outage has stalled delays 911 and loses a held call

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** Two of three machines lost power for 57 s, in which a TCP carrier and a TCP phone each sent a keep-alive. Afterwards the answer to a 911 call took 45 s, and the phone's held call was cleared.

**Cause.** The peer's TCP holds everything back until its next try. The heir keeps such a connection even if it could dial anew, and the calls' time limits run on.

**Fix.** The heir first [asks for the bytes](phone-unheard-after-outage.md), which the script's firewall defeats. If they do not come, a carrier's connection is reset after 5 s, or at once for a new call.
A phone's is kept, since its TCP tries again within 2 minutes and some phones take longer to reconnect. Each call that probes it or sends it an offer is told that the flow has failed, and so waits as for a phone that is reconnecting.

**Cost.** What such a carrier had queued is lost with the reset, as is a BYE that it sent in the outage. The call then finds the end gone by its probe.

**Test.** `TestANewCallDoesNotWaitForACarriersStalledConnection` and the others in `internal/sip/transport/stall_test.go`. The script is `test/repro/trunks-stalled-connection-delays-emergency`.
