# The spare trunk got an emergency call without its location

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** When the first trunk refuses an emergency call, the spare gets it without the location that the phone sent.

**Cause.** call/location.go shed removes the document from the whole hunt, and not for the one host that refused.

**Fix.** The document is left out only for the host that refused it.

**Test.** `TestEmergencyCallIsNotRefusedForItsBody`. The script is `test/repro/calls-emergency-location-lost-on-spare`.
