# A warden, for a process that dies on a machine that lives

## Problem

A killed or frozen process cost as much silence as a lost machine, about 190 ms, though the machine could say at once that the process is gone.
The aim was 120 ms at the default lease.

## Options

Only the last was built.

- **A shorter lease.** At 60 ms a busy machine gives false reports ([lease-length.md](lease-length.md)).
- **Grantors believe ICMP "port unreachable".** It is not authenticated, it says nothing of a freeze, and the dead process's TCP sockets go on sending.
- **A second process that waits for heartbeats.** That is a shorter lease under another name: a starved server misses heartbeats too.
- **A second process that looks at the first** (chosen). It acts only if the server is exiting, or has used no processor time for four looks and has no
  runnable thread. A starved server has runnable threads, and keeps its whole lease.

The warden has no secret and no protocol: the holder gives it the surrender packets ready sealed. It bars the mark in a set of its own before it sends them, since
a server that thaws would otherwise reopen its gate from answers waiting in its socket. And it tells the server before that, or a surrender that was lost would
leave a server that renews for ever behind a barred gate.

## Figures

Worst silence in ms. Three servers, separate members, 80 calls, default lease, on a shared 32-core virtual machine with a load average of 60 to 110.

| | Without | With |
|---|---|---|
| Killed, 12 clusters running at once | 219, 248, 263 | 97, 99, 118 |
| Frozen for 2 s, the same | 245, 263, 267 | 156, 161, 206 |
| Killed, 2 clusters at once | | 60 (reported after 9 ms) |
| Frozen, the same | | 119 (reported after 57 ms) |

The first version learnt of a death only when the socket between the two closed, and waited five looks for a freeze. With 4 clusters at once it gave 100 ms
against 185 for a kill, and 121 against 198 for a freeze. Descriptors close late in an exit, so it now also reads the exiting flag. Two runs of each with the present version, while
the machine was at its busiest, gave 148 and 203 for a kill, and 184 and 294 for a freeze.
