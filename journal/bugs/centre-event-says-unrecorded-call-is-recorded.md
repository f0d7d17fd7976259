# While `recording_mb` is full, the stream says `recording.started` for each unrecorded call, and again every 10 s

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** That call has no recording, and three `recording.started` and three `recording.stopped`.

**Cause, as read in the code:** internal/call/events.go addFacts takes a draft for begun before the ledger has accepted it, and internal/call/recorder.go store clears RetryAt at each try.

**Test.** [The script](../../test/repro/centre-event-says-unrecorded-call-is-recorded) has the steps, and is expected to fail.
