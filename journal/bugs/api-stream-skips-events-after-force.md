# A follower misses events after a force

**Open. Found by** a model that tested connectors and the API, and had written none of the code.

**How it shows.** After `members force`, a follower that resumes misses events that were stored since the force, and gets no `gap`. The script saw this: only the last two of the eight events, and no `gap`. Every run.

**Cause.** an id in internal/events/feed/feed.go has the log's number but not the ledger's history. The forced ledger uses the lost numbers again, and Resume notices that only until the log has caught up with the id.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/api-stream-skips-events-after-force`, which is expected to fail.
