# A phone with only Opus never rang beside another phone

**Fixed.**

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed.** Of a group of three such phones one rang, and an app never rang beside its desk phone.

**Cause.** The second offer was allowed once for the whole hunt, and restarted the branch, which waits for all its legs.

**Fix.** Whether an end is offered more follows from its own offer. The device is rung again at once, by itself.

**Test.** `TestEveryPhoneWithOnlyOpusIsRungAgainBesideOthers`.

**Cost.** None.
