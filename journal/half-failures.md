# A node that half fails

Each of these left calls silent, or two machines answering, while every lease held. `scenarios/half-failures.yaml` now plays them in a row, and requires that the status names each.

| Fault | Cause | Rule now | Worst gap in ms |
|---|---|---|---|
| Addresses deleted | They were added once. | Each is added again as soon as the kernel tells of its removal. Looking twice a second was too slow once a cut was noticed in a third of one, and got servers fenced. | 20 |
| A dead server's firewall flushed | Only nftables kept its kernel from answering. | An address has a lifetime of 3 s in the kernel, and the warden removes it at once. | |
| A live server's rules flushed | Only a missing table was noticed, not missing rules or guards. | All are checked each second. | 119 |
| Standard error unread | Every goroutine that logged waited, the loop among them. | The log is a bounded queue. Libraries' logs go through it too. | 78, with a kill in it |
| Disks frozen | SQLite writes its journal's index through a mapped file. The page fault waits where Go cannot preempt it, so the next collection stops the process. | The index is on the heap (`unix-excl`), and a test checks that no file is mapped. | 34 |
| Warden killed | Nothing started another. | The node restarts it and its grantor, also when they hang. | 33 |

The gaps are from one run of three servers and 80 calls. The price of `unix-excl` is that no other program can open the archive while its member runs.

## A few silent phones

A server without calls probed nobody, so its cut went unnoticed. And a server whose only three ends were switched off was fenced. The two pull against each other, since from one server they look the same.

| Option | Verdict |
|---|---|
| Ask for more silent hosts | Mends the second, and leaves a small server cut off for good. |
| Let another server probe the same phones | A NAT admits only the address that its phone talks to. |
| **Drain on weak evidence, and fence on strong** | Chosen. A drain costs a healthy server nothing, and serves a cut one's phones just as well. Eight silent hosts count as strong. |

The other server still decides, and only when it has just had an answer itself, so a loss that all share replaces nobody.

## Noticing sooner

Fifteen probes in a row took 1.5 s. The evidence is the number of hosts and not the time, so a server with many now asks sixteen at once after 80 ms without any answer.
On a virtual clock it asks to be replaced within 330 ms of a cut at every phase, and not after a blink of 100 ms.
At full size the silence was 405 ms, against 1,600 before. A server that gets over 500 messages a second falls back on the slow rule, since in a boot storm the answers wait behind the REGISTERs.
