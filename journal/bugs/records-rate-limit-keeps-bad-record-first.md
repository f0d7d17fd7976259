# Behind a rate limit, a bad record was never set aside

**Found by** a model that tried to break [the fix for rate limits](records-rate-limited-webhook-starved.md). `test/repro/records-rate-limit-keeps-bad-record-first` shows it.

**How it showed.** A receiver that allowed no burst answered 500 to one record. That was never set aside, and later batches waited for good.

**Cause.** The repeats that show that the receiver works were not paced, and always got 429.

**Fix.** Every request is paced, those of `refused resend` too.

**Test.** `TestABadRecordIsSetAsideBehindARateLimit`.

**Cost.** None.
