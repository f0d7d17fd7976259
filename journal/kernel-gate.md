# The kernel's gate: slots in a set, not a rule that is replaced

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
