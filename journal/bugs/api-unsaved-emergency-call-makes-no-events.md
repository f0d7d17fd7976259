# An unsaved emergency call had a record after a restart, but no events

**Found by** a model that tested the API and had written none of the code.

**How it showed.** A follower that resumed got nothing of the call, and no `gap`.

**Cause.** The file on the disk had only the record.

**Fix.** It has the notes too, which are stored with the record. A call that was cut off gets a `call.ended`.

**Test.** `TestAnUnsavedCallsRecordOutlivesEveryServerOnAnyDisk` now judges the events. The script is `test/repro/api-unsaved-emergency-call-makes-no-events`.
