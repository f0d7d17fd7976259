# Taking the address write off the audio's path

The fence now [names the heirs](heirs-in-the-fence.md), and this way remains for a fence that names none.

## Problem

After the lease came two writes, the fence and the address, then the announcement, and only then the wait for each end's next packet. With `lease: 50ms` and all audio that made 133 ms against an aim of 120.

Each process was built with timestamps at some thirty points, and these were laid beside the lab's gaps. Times are in ms from the fault, at Harborline size on 16 or 24 cores of a shared machine, one run each:

| | Cores to spare | Cores full, short lease | Cores nearly full, three runs |
|---|---|---|---|
| The fence, until quiet | 2 to 4 | 18 to 45 | 4 to 10 |
| The address write, until it is held | 3 to 6 | 19 to 57 | 5 to 35 |
| The kernel's guard, adding the address, ARP | 2 to 5 | up to 14 | not read |
| The next packet | up to 20 | up to 20 | up to 20 |

The second write took longer than the first, for two reasons. Every survivor writes the fence, and a session has one batch in flight, so an heir's address waited up to 10 ms behind its own fence, which had already lost.
And by then every survivor is busy reopening anchors.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Report at 90% of the lease, where the holder has stopped anyway, so that the fence overlaps the rest | The fence's 3 to 9 ms | Not built. It fences after a shorter stall, as a lease of 144 would, and that gains 16. |
| Move the addresses in the fence's own write | The whole second write | Not built. The store would name an heir while the old holder may still send, so every reader of the history (the lab's judge, the audit, an older release) would need to know that a holder is not yet one. |
| Name the heirs in the fence, and let them relay before their write | The same | Not built. Every server must then route by a holder that the store does not show, and an heir that dies unwritten has used an epoch. |
| **Announce at quiet, and keep the packets that come** | The write, up to 20 ms, and the kernel's steps | Chosen. |
| **An heir leaves the fence to the others** | Up to 10 ms of the write | Chosen, where heirs are at most half of the survivors. It steps in after a quarter of a lease. |
| Send the anchors' orders to the heir ahead of its write | 5 to 15 ms with full cores | Not built. An order that waits at the heir could be obeyed after a hold that came meanwhile. |

The relay already kept packets for 80 ms while an anchor was not open, and already passed on those of an address that had left. An expected address is treated as one that has left, so there is no new state to undo.
Waiting for the write and waiting for the next packet now overlap, and neither the lease nor the fence has changed: the old holder is quiet before the announcement, and nothing is relayed before the write.

Two survivors whose views differ can both announce. The loser does so once, passes the audio on, and the holder's next announcement, at most a second later, ends it. The simulation takes the full second.

## Result

`bench/silence/run BINARY loss+tuned`, with all audio on 32 cores, alternately under one lab. The newer commit also has the slower [pace](audio-before-the-claim.md#the-pace) and other work on the store and the relay.

| | Worst silence | Untouched calls | Set-up p99 |
|---|---|---|---|
| 816a05c | 141, 166, 115 | 111, 165, 94 | 340, 382, 180 |
| 2eb5d69 | 135, 114, 100 | 87, 76, 59 | 95, 144, 69 |

In the run with 135 the addresses were held at 61 ms. The rest was lateness of the audio, which untouched calls had too, and the machine's cores waited 40 s in all for their host.

At 9c7f127 three more runs gave 143, 100 and 109, so the aim is met in four runs of six.

## Wrong guesses

- I thought that two announcers would be very rare. Fresh seeds of the simulation found two cases (817660 and 107187 at 2a4719e), both a server whose view showed the fence late and not yet the heir's write.
  The first was billed 1.5 s too much, in a model that charges the full second and passes nothing on. A real holder has just begun and repeats itself within the loser's lag, but that was not measured.
  In both the loser seemed to have heard no report.
  Announcing only after a report that the server itself heard did not mend 817660, and was not kept.
- I took the 376 ms of `leader-loss` for a fault of the election with three members. The same code gave 223 when traced, with the election over at 82 ms. What stretched every step in other runs was a machine with no idle core.
- I meant to deliver the last packets that a survivor had heard. It does so already, but the worst calls have both anchors on the lost server, and nobody heard those.
- I feared that audio from an address that is not yet on the interface would be refused by the kernel. A raw socket with its own header may send it, and a test now says so.
