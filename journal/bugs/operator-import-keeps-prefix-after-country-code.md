# An import stored an emergency caller ID with a dialling prefix after its country code

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** +112025550100 was stored as it was written.

**Cause.** The parsed number was checked, which had lost the prefix, and the written one was kept.

**Fix.** The parsed one is kept.

**Test.** `TestAnImportDropsADiallingPrefixAfterTheCountryCode`, and the script of this name.
