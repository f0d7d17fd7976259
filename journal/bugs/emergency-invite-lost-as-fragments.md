# An emergency call with a location failed where fragments are dropped

**Found by** a model that followed a lead from the tests of emergency calls.

**How it showed.** On the virtual clock, a host got no datagram of over 1,472 bytes. An INVITE with the phone's location document never arrived, and no smaller one followed.

**Cause.** The document was left out only after a refusal.

**What was tried.** Two fixes were built, and both undone.

- Following later copies with a shorter one in the same transaction rings after 1.5 s, but uses one CSeq for two bodies.
- A second attempt without the document, after 4 s of silence, passed the test. But a cut looks the same, and then [lost the location or rang twice](calls-emergency-loses-location-after-cut.md). It also [gave up a slow host](trunks-located-emergency-given-up-after-move.md).
  Keeping it to INVITEs of over 1,300 bytes, and counting every attempt as tried, passed both scripts. That was not kept, since a large INVITE would still lose its location to a cut.

We wrongly thought that TCP would need a port which the trunk does not name. RFC 3261 §18.2.1 has it on the same port as UDP.

**Options.** Both undone fixes acted on silence, which has many causes.

| Option | Why, or why not |
|---|---|
| TCP first, as in §18.1.1 | Each large call to a host whose firewall drops TCP would wait for a time-out, and one to a host that takes the trunk only on UDP would be refused. Not built. |
| **From the third copy on, send the same transaction by TCP too** (chosen) | It costs a working way nothing, and cannot ring twice or lose the document. It serves any large INVITE. The service rings after 1.5 s. |
| Leave the document out once the host answers a small OPTIONS | A slow host would look the same. Not built. |
| **Leave it out once the host has answered two small OPTIONS and no large one** (chosen for hosts without TCP) | A cut answers neither, and a slow host both. The service rings after 3.5 s. Other hosts are first tried with the document. |

A host that drops fragments, takes no TCP and ignores OPTIONS gets the shorter INVITE when the first has timed out.

The large OPTIONS at first had a body as long as the INVITE. With its own headers it needed fragments where an INVITE of 1,400 bytes did not, so a slow host lost the document after all (`test/repro/emergency-invite-that-fits-loses-location`). The two now have the same length.

**Test.** `TestALargeInviteGoesByTCPWhereFragmentsAreDropped`, `TestEmergencyCallGetsThroughWhereFragmentsDoNot`, `TestALargeLocationIsKeptThroughACutAndForASlowHost` and `test/repro/emergency-invite-lost-as-fragments`.
