# A pickup without SDP was refused

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A call that came without SDP rang, and a colleague's pickup without SDP got 488, though both had PCMU.

**Cause.** `mayShareCodec` is false when neither end has described itself.

It is open.

**Test.** `test/repro/calls-pickup-without-offers-refused`.
