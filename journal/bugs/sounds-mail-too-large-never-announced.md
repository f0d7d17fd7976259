# A message that the mail server refuses with 554 is never announced

**Fixed.**

**Who found it.** A model that tested the connectors and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-mail-too-large-never-announced), the mail was sent again and again with its sound.

**Cause.** Only 552 counted as too large.

**Fix.** Any permanent refusal of a mail with sound is followed by a try without it. Reading the enhanced status would miss the servers that send none.

**Test.** `TestAMailThatIsTooLargeForTheServerGoesWithoutItsSound`.
