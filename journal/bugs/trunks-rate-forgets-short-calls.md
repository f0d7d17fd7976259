# `calls_per_s` forgets short calls

**Open. Found by** a model that tested connectors and the API, and had written none of the code.

**How it shows.** A trunk's `calls_per_s` does not count calls that were answered and have ended, so short calls pass it many times over. The script saw this: six or more leave in one second, and none has failed. Every run.

**Cause.** internal/call/limits.go, usesOf, counts a leg for its second only while it rings or is up.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-rate-forgets-short-calls`, which is expected to fail.
