# An emergency call was handed to a dead server while the store took no writes

**Found by** a model that tested calls and had written none of the code.

**How it showed.** One member's disk was full, and the trunk's server was killed. A call to 911 from a third server reached no carrier, and got 503 after 32 s.

**Cause.** A call leaves an address only once the view shows its holder's fence, and a fence is a write. The matrix test then found a second wait of the kind: the BYE was withheld until a lost standby had confirmed that the audio was muted.

**Fix.** Once the grantors have reported a server for 1.5 s, an emergency call is shown a view in which its addresses are gone (`server/owner/bypass.go`). It then dials anew, or sends a re-INVITE, from its own server. It waits 0.6 s at most for a confirmation of muting. See [the decision](../emergency-without-the-store.md#a-lost-server-that-cannot-be-fenced).

**Test.** `TestAnEmergencyCallNeedsNeitherTheStoreNorAnyOtherServer`, and `test/repro/calls-emergency-matrix` with real nodes. The script is `test/repro/calls-emergency-fails-with-trunks-server-in-stall`.

**Cost and what is left.** A carrier that takes calls only from the trunk's own address refuses this one. The call then waits for the trunk for 32 s, where a moving trunk had 4 s. A call that was ringing through the lost server [rang a second time](calls-ringing-emergency-call-rings-twice-in-stall.md).
