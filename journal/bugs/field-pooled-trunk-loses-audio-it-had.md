# A trunk behind a NAT pool hears nothing

**Open. Found by** a model that was asked to break the late fixes, and had written none of the code.

**How it shows.** A trunk behind a NAT pool or two uplinks, with its public address in its SDP, is heard but hears nothing, and the call is billed. The script saw this: it is heard 100% and hears 0%. c6a36477 gives 100% both ways.

**Cause.** Latch.lacksEvidence in internal/media/latch/unnamed.go takes a carrier's plausible SDP address to reach it. It was read, and the control agrees.

**What was tried.** It is the price of [keeping a silent carrier's call from strangers](field-stranger-hears-end-that-sends-nothing.md), and worked in c6a36477. The rule was kept, since the leak is worse and the two senders' packets look the same.

| Other evidence that was weighed | Why it was not built |
|---|---|
| The source lies in the trunk's `sources` | It needs a setting, and the script's trunk has none. |
| The source's RTCP says that it receives nothing | A stranger can say that too. |
| ICMP from the SDP's address | Most NATs drop in silence. |
| Offer the trunk a new anchor, and trust a source that follows to it | This is the one to try, since only the trunk learns the new port. But a gateway that sends from a second interface hears well, and each of its calls would be moved on a guess. |

**Test.** `test/repro/field-pooled-trunk-loses-audio-it-had`, which is expected to fail.
