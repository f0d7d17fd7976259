# A webhook with a rate limit was starved, and sent most records again

**Found by** a model that tested the clients and had written none of the code. `test/repro/records-rate-limited-webhook-starved` shows it.

**How it showed.** A receiver that took 50 records a second and answered 429 to the rest got about 500 of 1,000 in a minute, with about 750 repeats.

**Cause.** One 429 ended the batch, and the pause before the next try grew to 5 s. Progress was stored only for a whole batch, so each member that took over began it again.

**Fix.** A receiver that answers 429 or 503 within 3 s of taking a record is tried again, one record at a time, after a pause that grows from 5 to 500 ms. A batch that fails for any reason stores how far it came.
That also covers a limit by the minute, which looks like a series of outages.

**Tests.** `TestAWebhookWithARateLimitIsSentAllItTakesOnce` and `TestAnOutageInABatchRepeatsFewOfItsRecords`.

**Cost.** An outage that begins with 429 or 503 is reported up to 3 s later.
