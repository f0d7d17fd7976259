# Streams of a vanished follower locked its token out

**Found by** a model that tested connectors and the API, and had written none of the code.

**How it showed.** A machine with 16 streams of events vanished. Its successor got 429 for as long as the script waited, which was 75 s.

**Cause.** A stream's beat of three bytes never fills a buffer, so its write deadline never came, and the kernel retries for about 15 minutes.

**Fix.** The API's connections end once their data has not been taken for a minute, as those of HTTP/2 already did. The successor got in after 61 s. A client on HTTP/1.1 that stops reading a download for a minute now fails too.

**Test.** `TestTheKernelGivesUpAClientThatTakesNothing`. The script is `test/repro/api-vanished-followers-lock-token-out`.
