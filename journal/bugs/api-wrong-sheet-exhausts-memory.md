# A wrong sheet exhausted a node's memory

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** The dry run of 16 MB of short rows took a node past 3 GB.

**Cause.** Each row was kept twice, at hundreds of bytes however short it was, in lists that grew by copying, before any row was checked.

**Fix.** A file has at most 2,500,000 rows, which are counted first. Reading stops at the twentieth row without an extension or a number, and the second list is made at its full size.

**Test.** `TestALargeWrongSheetIsRefusedBeforeItsRowsAreKept`.

**Cost.** A larger file must be divided. Rows without an extension are reported before other mistakes.

**On the way.** Stopping `Snapshot.With` at the twentieth mistake did not help by itself, since the memory was taken before it ran.
