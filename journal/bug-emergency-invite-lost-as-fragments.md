# An emergency call with a location failed where fragments are dropped

**Found by** a model that followed a lead from the tests of emergency calls.

**How it showed.** On the virtual clock, a host got no datagram of over 1,472 bytes. An INVITE with the phone's location document never arrived, and no smaller one followed.

**Cause.** The document was left out only after a refusal.

**Fix.** A host on UDP that has given such an INVITE no response in 4 s is tried without the document, beside the first attempt. That waits until no other host is left that might take it whole.

**Rejected.** Following later copies with a shorter one in the same transaction was built first. It rings after 1.5 s, but uses one CSeq for two bodies. TCP would need a port that the trunk does not name.

**Test.** `TestEmergencyCallGetsThroughWhereFragmentsDoNot`.

**Cost.** Such a call rings 4 s late for each host. After a cut of over 4 s, a host may get the call without its document, or get both attempts. A stored leg has one more optional field.
