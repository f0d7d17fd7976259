# News of ringing groups broke the link between two servers

**Found by** a model that tested the system at its limits, and had written none of the code.

**How it showed.** While 24 calls rang a group of 100, another tenant's lamps on the watching server stayed dark.

**Cause.** A message about lamps had up to 200 calls, whatever their size. The receiver hung up at a frame of over 256 KiB, and each new session began with the same news.

**Fix.** News leaves when it has about 64 KiB. A frame may have 4 MiB, which is twice the largest call. A sender logs and drops a larger one, and keeps the link.

**Tests.** `TestNewsOfRingingGroupsComesInSmallMessages` and `TestALargeMessageCostsNoOtherItsPlace`.
