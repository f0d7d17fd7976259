# `records` fails just after a large restore

**Open. Found by** a model that tested the operator's tools and had written none of the code.

**How it shows.** On a busy machine, `records` says that the store does not answer just after a large `restore` has returned, though every member is well.

**Cause.** archive.Restore (internal/records/archive/restore.go) returns once the ledger has the records, of which up to 32 MiB may wait there (maxAddedBytes in internal/ledger/records.go). A query first collects all of those (internal/records/archive/list.go), and a request has 10 s. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/operator-records-fail-just-after-restore`, which is expected to fail.
