# Sound from a pause is stored after an attended transfer or the Record key

**Found by** a model that tested queues, recordings and rooms and had written none of the code.

**How it showed.** A call is paused by the API. Its phone joins it to a second call by a REFER on that one, or presses Record in an `on_demand` call. All that the customer said afterwards was in a recording.

**Cause.** The call that went on did not take over the other's pause, and the key always resumed as well as started.

**Fix.** A pause of either call holds after they are joined. The key resumes only a call that is `always` recorded.

**Test.** `TestAPauseOutlastsAnAttendedTransferOnEitherCall` and `TestStartingByTheRecordKeyEndsNoPause`. The script is `test/repro/centre-pause-ends-unasked`.
