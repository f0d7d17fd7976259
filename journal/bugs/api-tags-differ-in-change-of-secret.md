# A write got a false 412 during a change of the secret

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** A node that used the new secret refused the ETag of one that still used the old.

**Cause.** Each node accepted only the tag that it would give.

**Fix.** It accepts the tag under each secret that it accepts. A key from the founding secret would never change, but whoever had that secret could try PINs against tags for ever.

**Test.** `TestATagHoldsAtEveryNodeDuringAChangeOfTheSecret`.
