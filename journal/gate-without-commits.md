# Renewing the gate without a transaction

## Problem

[The gate](kernel-gate.md) moved its deadline by a transaction of nftables, 133 times a second. Each transaction raises the ruleset's generation, and `nft` and `iptables-nft` start
again when that changes while they read. Beside a block list of 10,000 addresses they never finished. The kernel also audits each transaction. And the gate costs every packet something.

## Roofline

A renewal has to change a few words of kernel memory: one system call, or none with a mapped BPF array. A packet needs one lookup and one reading of the clock.

## Options

All figures are from three cores of a busy, slow virtual machine with Linux 7.3, on which a bare `write` of a frame to a veth takes 2.4 to 2.6 µs.

| Option | Added to each packet, three runs | Why, or why not |
|---|---|---|
| The rules as they were | 837, 860, 872 ns | The transactions. |
| A deadline in a BPF map, and a filter on tc's egress | 197, 250, 260 ns | See below. The prototype had one lookup and one comparison, and no loans, stamps or TCP rules. |
| The nftables rules, with only the deadline in BPF | Over 450 ns: a chain of one trivial rule alone adds 254, 282 and 313 | nftables has no BPF expression, so the packet would pass both hooks. Not built. |
| **The rules as they were, with sets that a packet updates** (chosen) | Unchanged | One gate for root and for the demo, no new privilege, and the same table as b9838188's. |

BPF is the quickest, and we expected to build it. Three things spoke against it:

- In a user namespace, the kernel refused both the map and the program (`unprivileged_bpf_disabled` is 2, as on Debian). The lab and nearly all tests run there. There would have been two gates, and the one in production would have been the less tested.
- A frame sent with `PACKET_QDISC_BYPASS` passed the shut prototype. Stayline does not set that option, but the gate holds for it today, and a test says so.
- It needs `CAP_BPF` and the `bpf` system call. b9838188's unit allows neither, so a hand-made copy of that unit would have lost its gate in an upgrade.

## The design

A rule may add to a set, or restart an element's timeout (`update @set`). That is no transaction: it takes no lock, raises no generation and is not audited.
So the warden sends a *notice* to the loopback interface, with its mark and a slot, and a rule on that interface's egress hook copies them into `@slots` and `@leased`.
A loan is noted and renewed the same way, so a fault with many loans needs no batching. The rules that judge packets, and the sets' keys, are unchanged. That is why an old and a new build can share a table, and a roll needs no step.

- **The receipt.** The rule drops the notice after its updates, so `sendto` returns `ENOBUFS` once the deadline has moved. A send that succeeds means that no rule took it, and the table is made again. The chain comes first on its hook, so that no other drop passes for the receipt while it is there.
- **A rule's timeout is a constant.** So there is a rule for each: every tick up to 128 ms, and then steps of a sixteenth, 87 in all at 250 Hz. The timeout is rounded down, and the senders are told the earlier time. A lease of 160 ms can lose 8 ms where it lost 4, and one of 30 ms loses what it did.
- **Who may renew.** A notice has a socket priority that takes privilege to set.
- **Two kinds of socket.** A packet socket meets neither the host's IP firewall nor UDP's error counters. But b9838188's manual promises the gate for `CAP_NET_ADMIN` alone, so without `CAP_NET_RAW` the same bytes go by UDP to 127.0.0.1.
- **Barring stays a transaction.** A surrender rests on it, and `ENOBUFS` could also mean that the kernel had no memory. Guards and the end of a loan stay transactions too. None of them recurs.

## Figures

Old is 5cdc119e, and new is that with this change alone. The runs alternated. The load was three servers with 80 calls, on the same three cores as the tools.

| | Old | New |
|---|---|---|
| Transactions a second | 133, 133, 133 | 0, 0, 0 |
| Audit events for a start, 300 renewals and a close (Linux 6.1, one run) | 302 | 3 |
| `nft list ruleset` with 10,000 addresses; 45 to 53 ms without a server | Unfinished after 6 s, three times | 94, 97, 89 ms (medians of nine; worst 150) |
| `iptables-nft-restore` of 20,000 rules; 404 to 448 ms without a server | Unfinished after 6 s, three times | 381, 407, 452 ms |
| A renewal, median | 189, 194, 204 µs | 48, 39, 50 µs |
| A renewal, worst of 400 | 438, 1,305, 1,643 µs | 314, 148, 257 µs |
| The first renewal after a flush, median of nine | 38, 42, 47 ms | 18, 14, 15 ms |
| An idle warden's CPU | 51, 67, 47 ms/s | 33, 40, 40 ms/s |
| Added to each packet | 898, 910, 855 ns | 861, 900, 860 ns |
| Silence when a machine is lost, median / worst | 82 / 106, 239 / 246, 181 / 206 ms | 62 / 86, 42 / 63, 42 / 64 ms |
| Silence when a process is killed, median / worst | 31 / 81, 40 / 43, 41 / 96 ms | 20 / 82, 20 / 43, 20 / 42 ms |

The silence is that of `small-server-loss`. In each pair of its losses the host withheld more from the old build (1.1, 4.6 and 8.2 s against 0.3, 2.2 and 1.2), which lengthens the lease. So those rows show only that it is no worse.

In 450 leases of 10 to 210 ms, a sender in a tight loop got no packet out after the deadline, and lost none before the time that it had been promised.
A roll from b9838188 and back, with 100 calls, lost none. The tests of the gate, the ring and adoption pass on Debian 12's 6.1.197 under QEMU, and so do an old and a new gate on one table.

## What stands in the way

**The listing takes 1.8 to 2.0 times as long as without a server**, with the cluster in a PID namespace of its own. Among 540 other processes it took 2 to 4 times as long.
The gate's tables, with about 2,000 elements, are only part of that. `nft` names the owner of the ring's tables by searching the descriptors of every process, which was 1,986 paths there.

**A packet costs what it did.** It passes about 20 expressions, among them four hash lookups and the clock, and a third of the cost is the hook itself. Each lookup holds a promise: the loan, the bar, and the two conditions of the deadline.
Only BPF would be much cheaper, by about 600 ns of 3,300 here. It would have to be a second gate for the ring's frames alone.

## Wrong guesses and traps

- I first wanted to check the bar in the notice's rule, and save each packet a lookup. But a notice that has passed that check can stall, and update the sets after the bar.
- A set that a rule updates is limited to 65,535 elements unless it has a size, which is about 60 marks' slots. Linux 6.1 cannot resize a set, so a table that b9838188 made keeps that limit until it is deleted. A full set fails the renewal, and the gate shuts.
- The kernel answers each rule of a transaction, and 137 rules overflowed the default socket buffer. The notices' rules have a transaction of their own, which comes first, so that a table that is made again can be renewed at once.
- Timeouts go to the kernel in milliseconds. At 300 Hz, one tick rounded down to 3 ms would be no tick, which never expires. So they are rounded up.
- My first block list lay in 100.64.0.0/16, where the lab has its phones, and both builds failed those runs.

## Trying the kernel

`doctor` and a starting server now try three things (`internal/operation/trial`). The first is the gate's rule for resets, on a connection over loopback, since kernels before 6.1.72 read TCP's flags 14 bytes early on the egress hook.
The second is the adoption of such a connection, which FIPS mode prevents. The third is whether the interface, or one below it, merges UDP; that one reads the features, since a merge cannot be provoked without traffic from outside.
A server only logs a failure, because an upgrade must not stop one that was carrying calls. We had neither such an old kernel nor one in FIPS mode: the tests stand in for them with a rule that reads the wrong byte and with a firewall.
