# Two holders of one address

## Problem

An address that moves by plan has no holder while its write commits, and then a new one that has yet to be told of its anchors. So that no packet is lost, the old holder relays on for a moment, as last ordered.
At first it did so for 250 ms from when it saw the move, for every packet that reached it. The audit found calls that began with 202 to 233 ms of silence in one direction (A43).

The guess was a latch that only the old holder had. It was not the cause. When the other end's anchor is on another address of the old holder, its audio never leaves that server, and so met the anchor as it was before the answer, with no peer.
The same ignored a hold, a transfer or a hang-up for the whole overlap, which the audit had not seen. A test of each failed.

## Options

| Option | Verdict |
|---|---|
| A shorter overlap | Trades lost packets for wrong ones, and a busy owner needs the time. |
| Send the old holder each order too | Two holders to agree, on links that can each lose a message. |
| The heir tells the old holder of each anchor that it opens | A new message, which races with the packets that it is about. |
| **The old holder offers each packet to the heir, and relays only what comes back** | Chosen. The heir already handed back what it had no anchor for. |

Only the last was built. The overlap is now for each anchor, and ends with the first order that the heir gets. The old holder is told the heir as it lets go, so this does not wait for its view of the store.
A removal of an anchor that the heir never had leaves a mark, or the ended call would be handed back. The cost is two more hops between servers for the packets of those few milliseconds.

In the audit (seed 104, two drains and the returns after ten faults) the longest overlap on the wire fell from 249 ms to 1 ms, and the worst gap in a drain was 43 ms, where calls without a fault had 42.

An old holder that is frozen or fenced in the overlap does no harm: its gate shuts, the heir stops handing back to a fenced server, and the anchors are silent only until their owners' orders arrive.

The wrong guess did name a second, smaller hole. A phone that opens its NAT with one packet is latched only by the holder that took it. The heir now takes a source that is reported late, if it has not heard the end itself.
