# A page that the disk took back made exports leave calls out

**Found by** reading, as what [the check for flipped bits](store-flipped-index-count-drops-records.md) left.

**How it showed.** The test adds one record, and then puts each changed page of the file back in turn. For four pages, a listing or a copy gave 300 of 301 records and no error.

**Cause.** An earlier state of an index's page is sound in itself. It only lacks entries, and nothing else said how many there should be. The daily check would have found it, perhaps after the export.

**Fix.** A table counts the entries of each index that is read by range: for each minute, each tenant's minute, and each 256 serials. A read compares the counts of the spans that it touches, and the daily check all of them. A mismatch marks the file as damaged, so another member answers and the file is copied afresh.
Triggers keep the counts, so a build of level 3 keeps them right after a roll back. A span gets its count with its first new entry, so an upgrade reads nothing.

**Cost.** In `BenchmarkArchive`, three runs each in turn on a busy machine, additions went from 14,300, 8,900 and 13,400 records a second to 10,900, 10,700 and 10,900. A record takes 628 bytes in place of 593. Reads were not timed.

| Other way | Why not |
|---|---|
| Compare a backup's count with another member's | It leaves out listings, receivers and a sole member. |
| Ask two members for each page | It doubles every read, and the two differ rightly while records arrive. |
| Count the range in a second index | One tenant's page would read every tenant's records. |

**Not counted.** The index of ids is never read by range. With a stale page there, a search for one id finds nothing until the daily check. If the disk takes back both an index's page and its count's, only that check finds it too.

**Test.** `TestAPageThatTheDiskTookBackGivesAnErrorOrTheRightRecords` and `TestCountsBeginInAnOlderFileAndFollowEveryChange`.
