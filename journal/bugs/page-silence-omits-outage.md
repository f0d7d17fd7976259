# A takeover's silence left out the outage

**Found by** a model that tested the web page and had written none of it.

**How it showed.** Two of three nodes were down for 35 s, and the page gave 1.8 s of silence.

**Cause.** The time before the report came from the grantors, which had restarted and knew nothing.

**Fix.** The account takes it from the lost server's last heartbeat, where that is over a second earlier.

**Test.** `TestAnAccountHasTheWholeSilenceAndOnlyLiveCalls`. The script is `test/repro/page-silence-omits-outage`.

**Cost.** None.
