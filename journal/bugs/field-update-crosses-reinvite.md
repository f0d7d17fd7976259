# A re-INVITE that crossed an UPDATE to another codec hung for 25 s

**Found by** a model that checked a record of calls against the promises and had written none of the code.

**How it showed.** The phone's re-INVITE got no final response, and the carrier could not play its audio meanwhile.

**Cause.** The carrier led with its new codec and so was not asked. The phone could not be asked while its own re-INVITE waited.

**Fix.** An end that leads is asked after all if its peer has an offer waiting.

**Test.** `TestReinviteThatCrossesAnUpdateToAnotherCodecIsAnswered`. The script is `test/repro/field-update-crosses-reinvite`.

**Cost.** None.
