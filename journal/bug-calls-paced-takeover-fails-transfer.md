# A transfer fails while its call waits for a carrier's turn

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** After a crash, three calls of a carrier with `reinvites_per_s: 1` were transferred to phones with another codec. All three transfers failed with 503.

**Cause.** The re-INVITE that changes the codec waits in the takeover's queue for longer than a transfer does.

It is open.

**Test.** `test/repro/calls-paced-takeover-fails-transfer`.
