# A message that was too large for the mail server was never mailed

**Fixed.**

**Who found it.** A model that tested the storage of sound, by reading.

**How it showed.** A relay that answers 552 to a large mail got the same one at every try, and the owner got none.

**Cause.** Only a message of over 15 minutes went without its sound.

**Fix.** After a 552 the mail is sent at once without it.

**Test.** `TestAMailThatIsTooLargeForTheServerGoesWithoutItsSound`.

**Cost.** None.
