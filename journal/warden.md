# A warden, for a process that dies on a machine that lives

The warden now [renews the lease itself](short-lease.md), and the server excuses it. This is how it began.

## Problem

A killed or frozen process cost as much silence as a lost machine, about 190 ms, though the machine could say at once that the process is gone.
The aim was 120 ms at the default lease.

## Options

Only the last was built.

- **A shorter lease.** At 60 ms a busy machine gives false reports ([lease-length.md](lease-length.md)).
- **Grantors believe ICMP "port unreachable".** It is not authenticated, it says nothing of a freeze, and the dead process's TCP sockets go on sending.
- **A second process that waits for heartbeats.** That is a shorter lease under another name: a starved server misses heartbeats too.
- **A second process that looks at the first** (chosen). It acts only if the kernel says that the server is exiting, or is stopped at two looks in a row.

The warden has no secret and no protocol: the holder gives it the surrender packets ready sealed. It bars the mark in a set of its own before it sends them, since
a server that thaws would otherwise reopen its gate from answers waiting in its socket. And it tells the server before that, or a surrender that was lost would
leave a server that renews for ever behind a barred gate.

## A wrong sign of a freeze

At first it took for frozen a process that had used no processor time for four looks and had no runnable thread. On virtual machines with two cores that once hit a healthy server. A process whose
virtual processor is taken away while its threads sleep looks just the same. The stopped state cannot be mistaken, and shows in half the time: at full size a stop was reported after 19 ms, and a kill after 12.
A process that hangs in some other way is left to its lease.

## Excuses

With leases of 40 and 50 ms and all the audio of 8,000 calls on one machine, the first loss was silent for about 110 ms, but four runs had 12 false takeovers between them, most in chains: each loaded the survivors until the next one stalled.
The renewal thread has priority in the kernel, but it stops with the rest of its process when Go's collector waits for a thread that has no core. That is my reading; I did not trace a stall.

The warden has next to no garbage, and knows that the machine works. The server now gives it a pulse with each renewal, and when four looks find none it sends the grantors an excuse, sealed in advance like the surrender.
An excuse puts off the report and grants nothing, so it cannot touch safety. All of them together gain at most 640 ms, which also bounds a replay.

Six runs at 50 and 60 ms then had no false takeover, though their host was so crowded that leases lapsed 293 times.

## Figures of the first version

Worst silence in ms. Three servers, separate members, 80 calls, default lease, on a shared 32-core virtual machine with a load average of 60 to 110.

| | Without | With |
|---|---|---|
| Killed, 12 clusters running at once | 219, 248, 263 | 97, 99, 118 |
| Frozen for 2 s, the same | 245, 263, 267 | 156, 161, 206 |
| Killed, 2 clusters at once | | 60 (reported after 9 ms) |
| Frozen, the same | | 119 (reported after 57 ms) |

The first version learnt of a death only when the socket between the two closed, and waited five looks for a freeze. With 4 clusters at once it gave 100 ms
against 185 for a kill, and 121 against 198 for a freeze. Descriptors close late in an exit, so it now also reads the exiting flag. Two runs of each with that change, while
the machine was at its busiest, gave 148 and 203 for a kill, and 184 and 294 for a freeze.
