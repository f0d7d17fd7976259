# A transfer that fails leaves its target's `record` on the call: an `always` call stops being recorded, and an unrecorded one begins

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** From the drain on, nothing of the `always` call is stored, and no gap says so. The other call is recorded from the drain on. A later transfer to any colleague has the same effect as the drain.

**Cause.** internal/call/recorders.go reached notes the setting in Asked when a hunt tries the number, and nothing takes it back. recorders.settle judges again when the talkers or the owner change.

**Fix.** Settings are noted when a branch takes the call, and only those on the way to that branch. Orders and offers of codecs during a hunt read its open branches, and store nothing.

**Test.** `TestOnlyANumberThatTakesTheCallCountsForItsRecording`. [The script](../../test/repro/centre-failed-transfer-changes-recording) has the steps.
