# What the lab's judge believes

## Problem

The promises about fencing are about packets that a replaced server must not send. Endpoints cannot tell who sent a packet:
a floating address is the same before and after, and a cut drops the packet before any endpoint sees it. The nodes' own
counters would make a server its own judge.

## Options

| Evidence for `actions_after_lease` | Verdict |
|---|---|
| Endpoints' logs alone | Sees duplicates and stale CSeq numbers, but not a single late packet from the right address. Kept for `stale_actions_accepted`. |
| Capture every link all the time | 800,000 frames a second on a machine that has no core to spare. Not tried. |
| nftables counters for each node and address, polled | Lossless, but only as exact as the polling. Not tried. |
| Capture only a faulted server's link, with kernel timestamps | Chosen. It sees a frame before the bridge drops it, and costs nothing between faults. |

The harness knows from its own faults when a server cannot reach a majority. It counts that from after the fault is in place
until before it is lifted, so that its own delays never accuse a server. For a freeze it waits until every thread has stopped.

## What went wrong

- **The configured lease is not the lease.** The first partitions on a busy machine showed thousands of packets up to tens of
  milliseconds "after the lease". The servers had asked for a longer one, as they should under stress. The takeover's account
  carried only the configured length, and a loss of the majority has no takeover at all. Servers now log a longer lease, and the
  judge allows what was logged before the cut, up to four times the configured length. This is the one place where it takes a
  node's word.
- **"Before the fault" is not one instant.** A server cut off from its phones worked on for 1.7 s, and in that time handed an address
  to the server that then took its calls. The judge wanted 21 re-INVITEs for phones that were local by then. An end now must get one
  only if it was not local at the fault and not made so by a planned move before the fence.
- **An attended transfer hides a fault.** The target's end keeps the id of the consultation, so its parent call read as a
  bystander with a gap of 219 ms. Joined calls now share their faults.
- **Counting bindings by extension was wrong.** A TCP phone that loses power comes back as a new contact, and two bindings are legal
  until the old connection is found dead. Bindings are counted by device.
- **Two scenarios judged too early.** Random faults placed a crash 1 s after the probes of the fault before it, which cleared 29
  probes before they rang; it is now 3 s. With fixed addresses, settling for 15 s was shorter than Timer B, so an INVITE to the dead
  address read as stuck; it is now 35 s.

## The network

The kernel at hand had no netem. A delay between sites is a TAP device for each host: a permanent neighbour entry gives hosts of
other sites a MAC address that the bridge steers into the TAP, and the lab writes the frame back later with the real address. One
bridge then serves all sites, so a floating address can still move between them.

A machine loss is an nftables drop, not a link going down: one transaction silences eleven hosts at the same instant.
