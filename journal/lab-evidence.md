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
  bystander with a gap of 219 ms. Joined calls now share their faults, through any number of transfers.
- **Counting bindings by extension was wrong.** A TCP phone that loses power comes back as a new contact, and two bindings are legal
  until the old connection is found dead. Counting by the server's name for the device then let a server pass that took one phone for two.
  Now an extension may have one more device for each time that its phone lost power. I first inferred that from a second boot in the log,
  which missed a boot whose connection was reset; the phones now log the loss of power itself.
- **A phone with two flows has two signalling addresses.** When one connection broke, the server moved the dialog to the other with no more than an ACK.
  The phone's log still named the first, so a right re-INVITE read as needless, about once in 200 faults. The earlier guess, that the fence was dated late, explains
  only runs in which the history was followed from a partition's minority; it is now followed from the majority. The path is the connection that the dialog last used.
- **A pause in speech moved a gap out of its fault.** A gap began at the last packet heard, up to 8 s before a `safety_only` outage, and was charged to that time: 5.3 s.
  It now begins at most 60 ms before the first packet that was lost.
- **A broken connection does not undo a REFER.** The lab took the transfer for failed while the cluster carried it out, and the target rang until the end of the run.
- **A full server's 503 is right.** Dropping the limit on refusals from `last-server` excused too much. A late 503 is excused only while the history shows
  every live server with `max_calls`. The count includes calls that came and went within 250 ms of the refusal, so a server a few calls short can pass.
- **Two scenarios judged too early.** Random faults placed a crash 1 s after the probes of the fault before it, which cleared 29
  probes before they rang; it is now 3 s. With fixed addresses, settling for 15 s was shorter than Timer B, so an INVITE to the dead
  address read as stuck; it is now 35 s.

## The network

The kernel at hand had no netem. A delay between sites is a TAP device for each host: a permanent neighbour entry gives hosts of
other sites a MAC address that the bridge steers into the TAP, and the lab writes the frame back later with the real address. One
bridge then serves all sites, so a floating address can still move between them.

A machine loss is an nftables drop, not a link going down: one transaction silences eleven hosts at the same instant.
