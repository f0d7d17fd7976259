# While `recording_mb` is full, the stream says `recording.started` for each unrecorded call, and again every 10 s

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** That call has no recording, and three `recording.started` and three `recording.stopped`.

**Cause.** internal/call/events.go addFacts takes a draft for begun before the ledger has accepted it, and internal/call/recorder.go store clears RetryAt at each try.

**Fix.** Each event is a transaction of its own within the save, and `recording.started` and `recording.stopped` apply only if the ledger has the draft. So no heir needs to know of a refusal.

**Test.** `TestOnlyARecordingThatTheLedgerTakesHasEvents`. [The script](../../test/repro/centre-event-says-unrecorded-call-is-recorded) has the steps.
