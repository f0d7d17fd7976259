# The kernel's gate: slots in a set, not a rule that is replaced

A renewal is [no longer a transaction](gate-without-commits.md). The sets and the rules below are the same.

## Problem

The kernel must stop an incarnation's packets at its deadline even when the process is frozen or dead. The deadline moves every 16 ms.
A wall-clock rule fails when the clock is set back; a relative timeout fails when the process freezes just before setting it. So both are needed.

## Options

Only the chosen one was built. The others were set aside by argument.

- **A table for each node, with a rule on `meta time` that each renewal replaces.** The rule has to outlive the process, so nothing removes it.
  Tests and local clusters start nodes on random loopback addresses in one namespace, and every one would leave a hook for every later packet to pass.
- **One table, and a map from mark to a chain for each incarnation.** The cost per packet is constant, but dead chains still need a collector.
- **One table, with time as part of a set's key** (chosen). The key is the mark and the wall time rounded down to 2^21 ns. A renewal adds the
  eight or so slots that it gains, and they expire by themselves. No rule ever changes, a dead process leaves nothing, and nodes can share a namespace.

I first meant the slots' own timeouts to be the relative condition too, for one lookup. A slot added by one renewal is not touched by the next, so
a timeout that rounds down, or a kernel tick that lags, would open a hole in a valid lease. The relative condition got a set of its own.

The hook is netdev egress, since the IP output hook sees neither packet rings nor ARP. I expected `PACKET_QDISC_BYPASS` to escape it, as it
escapes tc. It does not, and a test holds that.

## Figures

A refresh over a kept netlink socket, 300 at 16 ms intervals on a shared, busy 32-core virtual machine: median 0.42 ms, p99 1.8 ms, worst 4.2 ms.
That tail is why refreshes have a thread of their own and never hold up a renewal. 15,000 packets sent across 300 refreshes all arrived.

## Traps

- A timeout is converted to kernel ticks, and one of zero never expires. Timeouts are therefore at least 10 ms.
- Deleting an absent element fails the whole transaction, so an element is replaced by add, delete, add.
- `nft` 1.0.6 lists the slots as dates without their fractions, and cannot read that listing back.

## A gate that shut under a good lease

Once, most servers lost packets for a moment with no fault and no lapse. The suspect was a slow refresh. That run cannot be had again, but a delay of most of a lease gives just that picture, and in boot storms on 4 cores
three servers of four shut their gates within 130 ms of each other, with refreshes of 104 to 157 ms; the worst took 1,096. Three causes were ours:

- The netlink library started a goroutine for each system call, so the raised thread waited for an ordinary one. A later version does not.
- Guarding an address took the refresh's lock on an ordinary thread, which could lose its core while holding it. That work now runs on the gate's own thread.
- The lock is fair, so a refresh waited for every guard that had queued, and a last server guards all addresses at once. A refresh now goes first.

Nothing can make a refresh always quick, so a slow one now lengthens the lease as a slow renewal does.

The worse part was what followed. Messages to other servers are dropped at a shut gate, and a server repeats them when its lease resumes. With no lapse it repeated nothing, and it could also resume while a slow refresh still kept the gate shut.
In the simulation, a gate shut for 100 ms at each step of an attended transfer lost the call at two steps: a phone on TCP never repeats its request, and hung up after 32 s. Such a closing now counts as a suspension.
