# An emergency call with a location failed where fragments are dropped

**Open.**

**Found by** a model that followed a lead from the tests of emergency calls.

**How it showed.** On the virtual clock, a host got no datagram of over 1,472 bytes. An INVITE with the phone's location document never arrived, and no smaller one followed.

**Cause.** The document was left out only after a refusal.

**What was tried.** Two fixes were built, and both undone.

- Following later copies with a shorter one in the same transaction rings after 1.5 s, but uses one CSeq for two bodies.
- A second attempt without the document, after 4 s of silence, passed the test. But a cut looks the same, and then [lost the location or rang twice](bug-calls-emergency-loses-location-after-cut.md). It also [gave up a slow host](bug-trunks-located-emergency-given-up-after-move.md).
  Keeping it to INVITEs of over 1,300 bytes, and counting every attempt as tried, passed both scripts. That was not kept, since a large INVITE would still lose its location to a cut.

TCP would need a port that the trunk does not name.

**Test.** `go test -tags open ./internal/call -run TestEmergencyCallGetsThroughWhereFragmentsDoNot`.
