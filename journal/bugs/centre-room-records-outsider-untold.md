# An outside caller in a room is recorded without hearing the announcement

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** Only the phone hears the prompt. The speech of both outside callers is in its recording.

**Cause, as read in the code:** internal/call/recorder.go recorder.seat announces only to the talkers of its own call, while the track records the room's whole mix.

**Test.** [The script](../../test/repro/centre-room-records-outsider-untold) has the steps, and is expected to fail.
