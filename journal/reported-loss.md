# Loss on the way to an end

A record counted only what came from each end, so a phone that missed a quarter of its audio had `lost_packets: 0` (`test/repro/field-record-omits-reported-loss`). Only the end knows, and says so in RTCP.

| Option, weighed on paper | Verdict |
|---|---|
| Average the reports' fractions | Their intervals differ, and a lost report is lost for good. |
| The anchor turns running counts into differences | An heir has no earlier count, and would report the whole call's loss again. |
| **The call keeps the running counts of an end's last four streams** | Chosen. The end's next report makes up for whatever a fault lost. |

The figure is the end's own, so it includes what a takeover or the other end's network lost. The round trip is timed at the anchor, from passing on a sender report to the end's echo of it, and so needs no common clock.
We make no sender reports of our own, since they would contradict the peer's. A call whose other end sends none has no round trip.
