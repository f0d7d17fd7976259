# With full archives and many waiting records, a listing said that the store does not answer

**Fixed.**

**Who found it.** The script `store-rescue-crowded-out-by-copies`, which stopped short of its own check.

**How it showed.** With 55,000 records waiting, the first listing ran out of its 10 s, in seven runs of seven on busy cores.

**Cause.** The query itself looked each waiting record up in the file, and each look-up had come to check the index and its pages too.

**Fix.** A member indexes the records as they begin to wait, with the one prepared statement that an insertion uses. The first guess was that indexing ahead would be enough. It was not, since the script stores them all in seconds.

**Test.** `TestAFullArchiveIsReadyForItsFirstQuery`, and that script, which then passed in two runs of two.
