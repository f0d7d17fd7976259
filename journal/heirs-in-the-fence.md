# One write between the lease and the audio

## Problem

With [a lease of 30 ms](short-lease.md), what follows it is half the silence. There were two writes in a row, the fence and then each heir's address, and the second came just when every survivor was busy reopening anchors.
On five servers and twelve crowded cores, the fence was done at 42 ms and the four addresses at 60, 62, 64 and 99. On 32 quiet cores the second write took 8 ms.

## Options

| Option | Verdict |
|---|---|
| Move the addresses in the fence's own write | The store would show a holder while the last one may still send, and every reader of its history would have to know that. |
| The grantors' withdrawal in place of the fence | It needs a disk in each grantor and [warm heirs](warm-heirs.md), to save the 7 to 13 ms of the fence. |
| **The fence names the heirs, and each server applies that to its own view at quiet** | Chosen. |

[I had set the last aside](announcing-early.md), because every server would have to route by a holder that the store does not show. That turned out to be one small function: the view that all parts of a server get
is the stored one with those addresses passed on. The heir writes the same value afterwards. Only trunks wait for that, since their writes are conditional on the address's.

The other objection was an heir that dies before it has written. Its epoch may have been used, so it always counts, and the next holder takes the one after. `model/heirs.pml` finds two holders of one epoch without that rule.
I had also forbidden a fence to name heirs for an address that is still unwritten. The model is safe without that, so it went.

## Keeping the packets

The first runs at full size still read 94 and 101, with a p99 of 83 and 89. The addresses were held at 39 and 46 ms, so many calls lost a third packet: 80, and their lateness.
A server whose lease has run out can send nothing, so there is no reason to wait for the fence before keeping its packets. At the report, its heirs announce and every relay stops sending to it.
Nothing is served before quiet. If no fence follows, the relays send to it again after 80 ms, and its next announcement takes the address back.

## What each change gained

Times are in ms from the fault, at Harborline size on 32 cores. Few runs had a calm host, so none of these is settled.

| Change | Addresses held | Worst silence | Runs |
|---|---|---|---|
| 5ba84b4 | 163 to 173 | 200 to 212 | 3 |
| The short lease, and the ledger | 47, 8 after quiet | 94 | 1; another, on a starved host, had 70 after quiet and 413 |
| Heirs in the fence | 39 and 46, at quiet | 94, 101 | 2 |
| Packets kept from the report | | 114 with 2,179 calls, against 115 with 2,007; p99 102 against 107 | 1 each |

So the lease gained nearly all. The heirs take a write off the path, which was 8 ms on a calm host and 60 to 70 on a starved one, but the worst call did not gain from it in these runs. Keeping the packets has no measured gain yet:
its runs with 800 calls were on a crowded host, and read 148, 220 and 288.

The worst calls come 30 ms or more after the heirs have their lists, and 60 with 2,000 calls. In a trace on five servers the last anchor opened 20 ms after quiet. The rest, I think, is the audio threads' backlog, but I did not profile it.
When the leader is lost, its election now ends at about the report and no longer well before it. One survivor saw the fence 20 ms after the others, which made that run 116.

In one trace the ledger elected twice, and the silence was 279. A member took a report from before the election for a sign that the new leader had stepped down, as far as I can tell. Such reports no longer count.

## What went wrong

The registrar is held under the fence's revision, so that it is ready for the REGISTERs that come with adopted connections. Another part then named the same address under the later revision of the heir's write, and the ledger
refused the registrar for good. No test had both parts on an inherited address; the lab's phones that change their port found it.
