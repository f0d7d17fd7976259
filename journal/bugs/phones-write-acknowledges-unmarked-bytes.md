# One crash reset connections whose phones had just written

**Found by** the audit (A66, and run 902), which a model wrote that had written none of the server.

**How it showed.** After a single kill, 4 to 7 of 17 adopted connections were deaf for 10 s and then reset for a `gap`. Their phones wrote 20 times a second, and the machine was starved. The audit excused two such resets for each loss.

**Cause.** The gate held back only bare ACKs. A write waits for its mark, and then left with the kernel's newest ACK, which covered whatever had arrived during that wait. If the server died before the next mark, nobody had those bytes.
On a starved machine both waits are long. The old runs were not traced, but this is the only way that we know for the heir to find a true gap, and a test already produced it at will.

**Fix.** The gate drops every segment of a marked socket that acknowledges anything but the marked offset. The kernel keeps the dropped data, and the next confirmed mark has it sent. The audit's excuse is gone.

**Test.** `TestAWriteAcknowledgesNothingThatNoMarkHas`. `TestBytesThatOnlyTheDeadHolderHadEndInAReset` now makes its gap from an outdated mark.
Two audits of 4 minutes ran afterwards, with 4 servers on 3 cores. Seed 316, with 20 kills, power cuts, blips and freezes, adopted 1,125 connections and broke none; it failed on one short bill. Seed 309, with two long outages, kept every promise and had no `gap`.
Its 104 broken connections were excused, and its logs show five addresses that [had no backup left](phones-holder-and-backup-lost.md) after those outages.

**Cost.** A write that crosses the peer's bytes waits for one more mark, which follows within 5 ms. TCP takes the drop for congestion and narrows its window. This was not measured.

**What was left.** While over 8 KB were on their way to the peer, data passed as before. That was [fixed later](phones-busy-connection-gap.md), together with the narrowed window.

**What failed.** The first try had the gate write the marked offset into the ACK field of each segment, which costs no wait and has no such limit. Linux 7.3 refuses rules that change a packet in a user namespace (`EPERM`), and the gate has to work in one, as its tests do. That was given up.

**Not traced.** In run 902, 23 connections of a healthy server were reset 4.4 s after their backup's blip. The run's logs are gone. A write then had 10 s for the gate and [now has no limit](phones-outage-resets-connections.md), but that does not fit 4.4 s.
