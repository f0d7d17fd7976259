# A lamp stayed wrong for up to 32 s after an outage

**Found by** a model that followed up a tester's lead: a lamp had stayed lit for 14 s after a drain across an outage. That run was not kept, so this cause fits it but is not proven to be its own.

**How it showed.** A call ended as its watcher became unreachable for 32 s or more. The lamp stayed lit well after the way was back.

**Cause.** A NOTIFY that had timed out was followed by a rest of 32 s.

**Fix.** The rest is 4 s, which is also the longest wait between two copies.

**Test.** `TestALampIsRightSoonAfterAnOutageOfAnyLength`.

**Cost.** A phone that is switched off while its lamp changes is sent, and looked for, nearly twice as often until its subscription ends.
