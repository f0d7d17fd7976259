# A call-back ignores its queue's `record`

**Found by** a model that tested queues, recordings and rooms and had written none of the code.

**How it showed.** A caller asks a queue for a call-back, and an agent takes that. With `always` on the queue nothing was recorded. With `never` on the queue and `always` on the phone, all was.

**Cause.** The setting was noted when a hunt reached the queue, and a call-back begins without such a hunt.

**Fix.** A call-back notes the settings of its queue and its number when it begins.

**Test.** `TestACallbackIsRecordedAsItsQueueSays`. The script is `test/repro/centre-callback-ignores-record-setting`.
