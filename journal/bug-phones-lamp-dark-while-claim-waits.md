# A busy lamp goes dark while its call's claim waits

**Found by** a model that tested the fixes to connections and takeover and had written none of them.

**How it showed.** A server was killed while a TCP phone had yet to acknowledge a digit. A watcher at that server was told that the caller was idle, and 0.7 s later that it was busy. That did not happen at 0d40c38.

**Cause.** A claim now [waits up to 1 s](bug-old-request-follows-the-claim.md) for such an end. The heir of the watcher's address tells its lamps after 0.3 s, and knows of no call that no live server shows.

It is open.

**Test.** `test/repro/phones-lamp-dark-while-claim-waits`.
