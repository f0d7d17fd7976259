# A tenant past its 8 MiB could not remove a mailbox or change its PIN

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** A tester got 422 for removing a mailbox. In the test only the change of a PIN failed, since its mailbox was larger than the count that a removal leaves.

**Cause.** Both changes leave a count behind, and that counted as an addition.

**Fix.** The counts still fill the share, but only the things themselves can make a change an addition.

**Test.** `TestATenantsTokenAddsNothingPastItsShare`.
