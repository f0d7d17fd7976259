# Greetings that came together passed the quota

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** Twelve uploads took a tenant with `storage_mb: 3` to as much as 26 MB.

**Cause.** The quota was checked only before the upload.

**Fix.** The transaction that sets the greeting has the quota as a condition. A refused upload is discarded.

**Test.** `TestGreetingsThatComeTogetherKeepToTheQuota`.

**Cost.** None that is known.
