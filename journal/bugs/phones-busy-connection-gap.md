# A crash could reset a connection that was busy both ways, and such a connection fell seconds behind

**Found by** the model that fixed [a wider bug](phones-write-acknowledges-unmarked-bytes.md), in its own fix. The delay was found by the model that fixed this one, while measuring. Neither was seen on real processes.

**How it showed.** While over 8 KB were on their way to the peer, a segment could acknowledge bytes that no mark had. If the server died then, those bytes were lost, and the heir reset the connection about 10 s later.
And with CUBIC, which most machines use, a connection with 200 messages a second each way fell over 2 s behind without any fault. The test machine uses BBR, which had hidden that.

**Cause.** The gate dropped segments on the egress hook, and TCP takes a drop there for congestion. Even the dropped bare ACKs narrowed its window. Busy connections were exempt for that reason, which left the gap.

**Fix.** The rules for ACKs are on the IP output hook, where TCP keeps a dropped segment and draws no conclusion. No connection is exempt. A connection can then send only while its marks have caught up with its input, so three things make such moments frequent and useful:
input is marked at once while any data is under way, the receive buffer does not grow, and Reno sends all that waits without pacing.

**Test.** `TestABusyConnectionAcknowledgesNothingThatNoMarkHas` and `TestASegmentThatWaitsForAMarkIsNotTakenForCongestion`.

**Measured** with one plain connection through a TUN device, and messages of about 700 bytes at random times in both directions. Each is one run of 6 s on 3 shared cores, with a backup in memory that confirms after a timer.
Delays are from server to peer in ms, at the median and p99, and include half the round trip. "Exposed" is the share of moments at which a crash would have left a gap. It is now 0 in every row.

| Round trip; mark; messages a second | Before, CUBIC | Before, BBR | Exposed, with either | Now |
|---|---|---|---|---|
| 40 ms; 1 ms; 200 | 2,386; 3,474 | 22; 31 | 15%, 3% | 22; 26 |
| 40 ms; 1 ms; 1,000 | 5,573; 6,278 | 22; 34 | 11%, 25% | 24; 49 |
| 40 ms; 5 ms; 200 | 2,186; 3,196 | 30; 60 | 18%, 8% | 35; 133 |
| 2 ms; 1 ms; 3,000 | 945; 1,870, and most never came | 4; 8 | 25%, 33% | 8; 32 |
| 40 ms; 5 ms; 500 | | | | 97; 253 |
| 40 ms; 1 ms; 2,000 | | | | 475; 803 |

**Cost.** A busy connection is slower than it was with BBR, as the table shows, and the fixed buffer bounds what a distant peer can send: the last row is past that bound. There are more marks. Every packet that a socket sends passes one more nftables chain.

**What failed.** Writing the marked offset into each segment needs a rule that the kernel refuses in a user namespace, so the gate still only drops. On the egress hook, neither earlier marks, nor waiting with a write, nor a small window kept CUBIC going.
On the output hook with marks of 5 ms, BBR fell over 2 s behind at 500 messages a second, and CUBIC with a growing buffer 1.3 s at 1,000.
