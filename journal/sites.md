# Sites, racks and segments

## The problem

No type named a site. Heirs were dealt in turn among all servers, so an ARP address went to a server in another subnet, and a lost site's addresses went to servers that were dying with it.
`far-sites` had lost 84 saved calls.

## What was chosen

A `Place` has three distances, and a `Role` ranks them. Heirs, backups, new calls and the leader all use that.

| Question | Chosen | What lost, and why |
|---|---|---|
| Where is an address's segment stored? | Nowhere. A server publishes the subnets of its interface, and the address's IP says which it needs. | A field in the address would need a rewrite of each address, and a move with it, when the level rises. A setting would be forgotten. |
| Is an heir in the same site? | Yes, until those left there would hold twice their share. | Without the bound, a site that is drained one server at a time piles all its phones on its last. Two was chosen so that a site of two servers can still lose one; no other figure was measured. |
| And if the holder is cut off from its phones, or gives an address up? | In another site. | Its neighbours may have the same uplink, and only two holders in a row may give a silent address up. |
| When do servers publish their place? | At level 1. | Earlier, two builds would compute different heirs. Where no fence names one, each could wait for the other. |
| Who leads the store? | A member beside working servers, else the tie-breaker, else one in an idle site. | With only "near or not", a leader on the fenced side of a cut sees no better member, since it reaches only the tie-breaker. |

## The time-outs

R is the longest round trip to another server: for each, the shortest among the last 2 s of audio probes. The time of a write was rejected as the measure, since a slow disk would then pass for distance.

| Constant | Was | Is | Why |
|---|---|---|---|
| Pace of renewals | A quarter of 30 ms | A quarter of the round trip to a majority, at most 16 ms | See below. |
| Length of a lease | 2.5 waits, at most 640 ms | The same | It followed already. |
| `QuickWrite` | 80 ms | + 3 R | An address goes home only after such a write, and at 70 ms a server in another site than the leader's has none. |
| `sluggish` | 180 ms | + 3 R | Distance is no evidence of a bad link. |
| A suspect is no heir | 160 ms | + 3 R, and while it is reported | A site's reports and fences are spread over an election. |
| `settleTime` of a verdict | 700 ms | + 2 R | The others' findings take a write to arrive. |
| `missingAfter` of a probe | 90 ms | + that link's round trip | Beyond 90 ms every link was probed at five times the rate. |
| `overlapTime` of a planned move | 250 ms | + 4 R | The owner sees the move later, and may be waiting for a save. |
| `offerTime` of a drained call | 500 ms | + 4 R | A message and a write. |
| `fenceTime` | 500 ms | + 8 R | A longer lease, an election and a write. |
| `locatedLife` | 100 ms | + 3 R | The look-up would be stale on arrival, and be made again. |
| `answerTime` of an order (300 ms), `DetourAfter` (500 ms) | | Unchanged | They only repeat a message. |
| `lostAfter` of a probe (400 ms); `dialTime`, `stuckTime` between servers (1 s); `stallAfter` (3 s) | | Unchanged | They hold up to about 300 ms, as the longest lease does. |
| `parkTime` of audio (80 ms), `seamless` (400 ms) | | Unchanged | They follow the phones' jitter buffers and timers. |

These were changed together, so no gain is known for one alone.

**Renewals.** `far-sites` twice failed even to start, with every lease at 640 ms and thousands of lapses, before any phone had registered. The first time the machine's load was 95, and that took the blame.
So the lab's delay lines were moved to one raised thread, and it failed again. By count, 15 servers renew 133 times a second at 5 members, and four times as often once answers are late: up to 53,000 frames a second between sites.
With several such threads, and half the pace at 70 ms, the cluster started in under 30 s.

## Results

Each was run once, on a shared machine, with a load of 45 to 120 on 32 cores. Sites are 70 ms apart, and an address takes 100 ms to move. No run lost a saved call.

| Run | Cores | Verdict | Worst silence, ms |
|---|---|---|---|
| `far-sites` with 3 servers, 60 calls | 3 | Passes | Site 573; drain 166 |
| With 6 servers, 200 calls | 3 | Fails; the lab ran 2.6 s late | Site 1,934; drain 1,557 |
| With 9 servers, 9,000 phones, 600 calls; seeds 1 and 8 | 11 | Both pass | Site 1,326 and 1,444; drain 170 and 168 |
| Whole: 15 servers, 2,500 calls | 11 of the 24 it needs | Fails; the lab ran 15.7 s late | Site 2,300; drain 3,244 |
| `two-sites`; seeds 1 and 7 | 11 | Both pass | Link 2,744 and 2,829; tie-breaker 0; rack 979 and 1,138; site 2,102 and 534 |

The two starved runs replaced healthy servers, let stale audio through and refused probe calls.

**The lab missed a bug**, since its neighbours are permanent. Once the ARP entries of two dead members fail, the renewals for them wait in the kernel and fill the socket's send buffer, so that none leaves for the living.
Every survivor's lease then lapsed about once a second. The buffer now has room for 300 such queues. A socket for each peer would need no guess at a size, but a grantor would have one for each server.
`sites-dead-members-choke-leases` had 10 lapses and 11,000 refused sends at each server before. It had none of either in three runs since. The first run with the fix had 2 lapses; its sends were not counted, and it was not traced.

## Every layout on three seeds

Each small scenario ran on three new seeds, from 7301 to 7404, and all 36 runs passed. Seven ran on builds from 55e0b9d7 to f6188610, and the rest on 87de3400 just before its last rebase.
Up to three ran at a time on 10 cores, at a load of 37 to 119. The silences include 100 ms for the address's move, except with BGP.

| Scenario | Fault | Worst silence, ms | Start of the last slow or refused call, ms |
|---|---|---|---|
| `sites-bgp` | site | 224; 227; 243 | 0; 0; 0 |
| `sites-bgp` | link | 548; 590; 728 | 0; 0; 0 |
| `sites-cut-and-drain` | link | 668; 692; 754 | 5,140; 0; 0 |
| `sites-cut-and-drain` | drain | 1,916; 2,049; 1,427 | 0; 5,621; 0 |
| `sites-cut-and-loss` | link | 768; 656; 1,058 | 0; 0; 0 |
| `sites-cut-and-loss` | server | 362; 323; 400 | 0; 0; 0 |
| `sites-flapping-link` | link | 1,441; 818; 242 | 694; 4,998; 0 |
| `sites-lossy-link` | link | 286; 288; 251 | 6,497; 1,404; 0 |
| `sites-one-way-link` | link | 647; 733; 792 | 0; 0; 7,708 |
| `sites-pair-cut` | pair | 421; 286; 346 | 0; 0; 7,036 |
| `sites-segment` | server | 344; 462; 362 | 0; 0; 0 |
| `sites-segment` | site | 306; 558; 349 | 0; 0; 0 |
| `sites-subnets` | server | 361; 363; 376 | 0; 0; 0 |
| `sites-subnets` | site | 1,041; 1,360; 1,237 | 12,607; 12,678; 12,457 |
| `sites-subnets-cut` | link | 396; 397; 398 | 0; 0; 0 |
| `sites-uplink` | uplink | 951; 1,134; 1,274 | 24,775; 0; 0 |
| `sites-uplinks-in-turn` | uplink | 2,224; 2,708; 1,986 | 7,483; 7,454; 7,336 |

Their medians from dialling to ringing were 133 to 287 ms, and under 200 in 22 runs.
Beside them `sites-noisy-link` fenced nobody and had no election in 23 minutes. It was then stopped, so it has no verdict, and 30 minutes remain to be shown.

## Leads

- A drain's gap was 20 ms and two detours of a round trip each. [Permits](far-moves.md) have ended those.
- In `two-sites` the site's loss cost carriers at most 1,187 ms, but a few phones 2,102. Not traced.
- The whole, starved run had 4 missing and 10 needless re-INVITEs. Those that it listed were for calls of a server that was fenced while it drained. Not traced.
- Calls cannot be handed across a cut. So a drain of the working site, while the other is parted and the cut lasts, would move the addresses and not the calls. Not tried.
- A server without its uplink can find out whether that is back only by taking its addresses, with their calls. Each failed try cost up to 3.7 s.
