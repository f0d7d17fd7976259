# An emergency call loses its caller's location if the host refuses the first offer for its codecs

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** an app with Opus and PCMU dials 112 with a PIDF-LO document. The host has only PCMA, so it answers 488 until that is offered. It takes any location. The tenant has a provisioned `location`, its office. With --control the app has PCMA too. The result: the INVITE that the host answers has no document, and names the office in its place.

**Cause:** dialler.refused (internal/call/dial.go) passes shedFor(488) to offerMore, so one retry both widens the offer and sheds the document.

**Fix.** The wider offer has the location of the refused one, which is shed only at a further refusal. The fix for [codecs that an emergency carrier lacks](codec-opus-and-pcmu-cannot-call-pcma.md) had caused this bug, which no release had.

**Test.** `TestAnEmergencyCallKeepsItsLocationInAWiderOffer`. [The script](../../test/repro/codec-emergency-loses-location) has the steps.

**Cost.** A host that refuses the document with 488 gets one more INVITE before one without it.
