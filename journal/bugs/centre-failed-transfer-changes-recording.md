# A transfer that fails leaves its target's `record` on the call: an `always` call stops being recorded, and an unrecorded one begins

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** From the drain on, nothing of the `always` call is stored, and no gap says so. The other call is recorded from the drain on. A later transfer to any colleague has the same effect as the drain.

**Cause, as read in the code:** internal/call/recorders.go reached notes the setting in Asked when a hunt tries the number, and nothing takes it back. recorders.settle judges again when the talkers or the owner change.

**Test.** [The script](../../test/repro/centre-failed-transfer-changes-recording) has the steps, and is expected to fail.
