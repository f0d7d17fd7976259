# A pooled phone can still be silent after a hold

**Open. Found by** a model that was asked to break the late fixes, and had written none of the code.

**How it shows.** A pooled phone still has no audio for good after a hold, if its new stream begins in the hold, begins late, or comes from beyond the /22. The script saw this: 0% both ways, and the call stays up. So it was at c6a36477.

**Cause.** Latch.startedInPool in internal/media/latch/unnamed.go takes only a stream from the /22 that begins within 3 s of the resume. It was read.

**What was tried.** A wider rule was built, and [let a stranger in](field-nearer-stranger-takes-talking-phones-audio.md).

**Test.** `test/repro/field-pooled-phone-still-silent-after-hold`, which is expected to fail.
