# An emergency call with a location and no SDP got 415

**Found by** a model that tested inputs known from other phone servers and had written none of the code.

**How it showed.** An emergency call that has its location but no SDP in the INVITE gets 415, and no carrier is tried.

**Cause.** internal/call/leg/body.go, ReadOffer turns every body in which readDescription finds no SDP into 415.

**Fix.** An emergency INVITE whose body has no SDP goes on as one without an offer. One reader now takes bodies apart for the description and the location, down to four levels, and any call may have parts that are marked optional.

**Test.** `TestEmergencyCallIsNotRefusedForItsBody` and `TestOptionalBodyIsNoReasonToRefuse`. The script is `test/repro/field-body-without-sdp-refused`.
