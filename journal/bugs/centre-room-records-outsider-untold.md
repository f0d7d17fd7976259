# An outside caller in a room is recorded without hearing the announcement

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** Only the phone hears the prompt. The speech of both outside callers is in its recording.

**Cause.** internal/call/recorder.go recorder.seat announces only to the talkers of its own call, while the track records the room's whole mix.

**Fix.** With `announce_recording`, each party hears the announcement as it enters a room. Having the recorded call tell the others was rejected, since a lost or late message would leave somebody untold. Keeping the untold out of the mix would have cost the recording every voice in those frames.

**Test.** `TestEachPartyOfARoomHearsOnceThatItIsRecorded`. [The script](../../test/repro/centre-room-records-outsider-untold) has the steps.

**Cost.** Such a tenant's parties hear it even in a meeting that nobody records.
