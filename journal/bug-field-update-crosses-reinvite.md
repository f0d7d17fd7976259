# A re-INVITE that crossed a change of codec by UPDATE hung

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** A carrier changed codec by UPDATE as the phone refreshed. The phone's re-INVITE got no final response for 25 s, in which the carrier could not play its audio.

**Cause.** The carrier leads and so is not asked to change, and the phone cannot be asked while its own re-INVITE waits.

It is open.

**Test.** `test/repro/field-update-crosses-reinvite`.
