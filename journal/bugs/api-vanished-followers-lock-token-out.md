# Streams of a vanished follower locked its token out

**Found by** a model that tested connectors and the API, and had written none of the code.

**How it showed.** A machine with 16 streams of events vanished. Its successor got 429 for as long as the script waited, which was 75 s.

**Cause.** A stream's beat of three bytes never fills a buffer, so its write deadline never came, and the kernel retries for about 15 minutes.

**Fix.** A stream of events has the kernel end its connection once its data has not been taken for 30 s. The first fix set that on the listener, for a minute. A tester then showed that it also reset a living reader of `/v1/records.csv` that paused, after 800 of 60,000 rows (`test/repro/records-paused-reader-loses-export`).

**Test.** `TestOnlyAStreamOfEventsIsEndedByTheKernel`. The script is `test/repro/api-vanished-followers-lock-token-out`.
