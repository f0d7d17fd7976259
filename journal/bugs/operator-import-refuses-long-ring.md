# One long time to ring refused an export, and FreePBX's names kept their HTML entities

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** A time of over 600 s got a message about `ring_s`. A name was imported as `R&amp;D`.

**Cause.** Both cells were taken as they were.

**Fix.** The time is cut to 600 s with a remark. Entities that end in a semicolon are decoded.

**Test.** `TestAnExportsNamesAndLongRingsAreRead`.
