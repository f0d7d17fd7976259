# A wrong CSV file of a quarter of the allowed size takes a node past 3 GB before it is refused

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** the node passes 3,000 MB, which is 190 times the file.

**Cause, as read in the code:** probably base/sheet, readRows and provision/source make several hundred bytes of each row, and directory.Snapshot.With sizes its maps by the rows and goes on after the twentieth problem.

**Test.** [The script](../../test/repro/api-wrong-sheet-exhausts-memory) has the steps, and is expected to fail.
