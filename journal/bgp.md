# Moving addresses by BGP

**Problem.** Addresses floated only on one Ethernet segment, or through an operator's script. A cluster across racks could not protect phones behind NAT.

**The hard part** is a holder that is frozen or cut off. Its session stays up for the hold time, at least 3 s, so its route cannot be waited out. The heir's route has to win while the old one is still there.

| Way to rank routes | Verdict |
|---|---|
| A longer prefix for the heir | Rejected. It works once, and a /32 has nothing below it. |
| Shorter AS paths | Rejected. Epochs have no bound, and paths do. |
| LOCAL_PREF | Rejected. It exists only within an AS, so the servers would have to join the routers' own. |
| BFD, and no rank | Rejected. A server that is cut off from the other servers alone keeps its BFD session. It would also be a second failure detector beside the lease. |
| **MED, falling with the epoch** | Built. It has 32 bits, and routers compare it by default among routes from one AS. It does not leave the routers' AS unless they pass it on. |

The rank is twice the epoch. One less is for a server that only expects the address, so that whoever really gets it wins without a tie.

**The gate.** The sessions are not behind the kernel's gate. That would also hold back withdrawals and keep-alives, and end a session at each long lapse. An announcement is made only under the lease,
and one that a freeze delays has a lower rank than the heir's, so the kernel has nothing to prevent.

**One speaker for each node**, not each incarnation: gobgp waits about 2 s before it first connects, which a server that rejoins would otherwise pay. The ranks that are announced are kept there too,
or an old incarnation's late withdrawal could remove its successor's route.

**A route stays while the lease has lapsed.** Withdrawing it would gain nothing, since any heir outranks it, and without a majority the anchors could no longer hear when an end was last there.

## What it costs

`small-server-loss` on 12 cores that nothing else was scheduled on, of a busy machine; seeds 101 to 103. The lease was still adapting, so the table also gives the time from the report of the loss to the worst end's audio.

| Addresses move by | Worst silence, ms | Less the report |
|---|---|---|
| ARP | 62, 63, 67 | 36, 39, 37 |
| BGP, BIRD 2.0 | 63, 161, 70 | 38, 39, 38 |
| BGP, FRR 8 | 123, 125, 163 | 100, 94, 104 |

BIRD costs nothing that can be measured. FRR costs about 65 ms, which misses the aim of 50. The node does the same in both, so the time is FRR's own; we suspect its queues between `bgpd` and `zebra`, but did not trace it.
Announcing at the first suspicion would hide it, but would draw a healthy server's audio away at every late renewal. A drain lost no packet with either router.

**Not built:** taking a default route from the sessions. With it a server would need no VRRP, but its way to the other nodes would then depend on the node's own process.
