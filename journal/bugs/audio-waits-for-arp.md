# Audio that has waited for ARP leaves up to 3 s late

**Found by** the audit, as its finding A74.

**How it shows.** A server is cut off from its router for long enough to lose the router's Ethernet address. When the cut ends, ends get up to 1 s of old audio at once: 52 packets in one run. A jitter buffer drops them.
The kernel gives up after three tries, so none is older than 3 s. The gate comes after that queue, so none leaves past the lease.

**Cause.** Both engines hand a packet to the kernel while its next hop is unknown, and the kernel queues it until ARP is answered. The relay's limit of 100 ms ends where the kernel begins.

**What was tried.** With `unres_qlen_bytes` at 0, one packet still came late, and the setting would drop SIP and other programs' packets too. One more was thought through and not built, and one was built and not kept:

- The ring could drop audio for a hop that it knows to be unresolved. A flow's first packets come before it knows, and dropping those would cost every drain a gap.
- The ring deleted a neighbour that was still unresolved 100 ms after audio had been queued for it, which empties its queue. After a cut of 2.5 s no packet came late, against 125 without it, in one run each. The server sent 31 frames in the cut instead of 9, since each deletion starts ARP again.
  This bug's test still failed, which was not traced. The deletion also drops the SIP and store packets that wait for that neighbour, and the `sockets` engine lacks the privilege. That is a worse risk than audio which a jitter buffer drops.

A time stamp in the packet was the next thought. The IP id would serve only the ring, and the TTL would vary on the wire. Bits of the mark would silence the audio if a node of the last release rewrote the shared rules.

**Fix.** A rule at the IP output hook, before the queue, writes the time into the priority of each audio packet. The gate, after the queue, drops one that is older than 100 to 134 ms. That covers both engines and the link between servers, and leaves SIP alone. A node without the kernel's gate lacks it.

**Test.** `TestAudioThatWaitedForARPIsDropped`. It now runs behind the kernel's gate, as a server does, and also checks that audio which has not waited passes.
