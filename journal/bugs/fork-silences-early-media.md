# A response from another fork silenced early media

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it, as a lead.

**How it showed.** A 180 or 199 from a second fork cut off the first one's ringback or announcement.

**Cause.** The leg followed the fork that spoke last, even if that had no description.

**Fix.** After each provisional response, a fork that has no audio or has ended gives way to the latest that has some.

**Test.** `TestForkWithoutAudioDoesNotSilenceEarlyMedia`.

**Cost.** None.
