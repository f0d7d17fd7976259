# The manual's limits on takeovers and leases

The product was asked to promise four things. A saved call on a **crashed** server has audio within 5 s, and a drain leaves a gap under 200 ms. At most one owner's signalling or audio is accepted, and a server
that is cut off from the majority stops within its lease. A registration outlives any single crash. Each call has one record. This entry holds each limit of the manual on takeovers against those words. A model wrote it, by reading.

| Limit | Verdict |
|---|---|
| N1. Nodes do not lie, clocks run within 11%, and machines have spare CPU. | **No fix is possible.** A lease is a span on two clocks, so their rates must be bounded. A server that gets no CPU can send no audio, and is replaced if others have some. Lying nodes were never among the faults. |
| N2. Only Linux and IPv4; no desk phone or real carrier was tried; 100 servers never passed. | **Not promised.** The task was 12 servers with simulated ends. |
| N6. A hook's time comes on top of the 5 s, and the loss of a BGP router has no bound. | **No fix is possible** for the first: until the network has moved the address, no packet of a phone behind NAT reaches a live machine. A slow hook is given up after 3.5 s. A router is not a server, so the second is **not promised**. |
| A second server whose call loop hangs waits 30 s to be replaced. | **Not promised.** It has not crashed, and its audio flows. The wait keeps one message that hangs every loop from taking all servers down in turn. |
| N7. Bad links that many servers share replace nobody. | **Not promised.** No server has crashed or lost the majority. |
| N8. A server that is cut off from its phones is found only if ends answer OPTIONS. | **Mended in part:** the audio of three ends that stop together [now decides too](bugs/fence-audio-ports-blocked.md). The rest is **not promised**, as no server has crashed. With fewer ends and no answers, a cut looks the same from the server as two muted phones. |
| N10. Calls that still ring 20 s into a drain may be dropped. | **Not promised.** Ringing calls may be dropped. |
| N10. A stop gives up its drain after 30 s. | What is left is taken over as after a crash, so no saved call is lost. `stayline drain` empties a server without stopping it. |
| N10. A drain's gap is longer on a machine with no idle core, or to an heir that has just been cut off. | **No fix is possible.** Calls that no drain touches have the same gaps on such a machine. The second is the silence of that other fault. |
| N10. With fixed addresses, a drain's gap can include a write that is under way. | It passes 200 ms only if the store takes over 100 ms for a write, which is a second fault. |
| N14. An heir may announce an address that another then gets, for 1 s. | **Not promised.** An announcement is neither signalling nor audio. That server holds no epoch, sends nothing to an end, and passes what it gets to the holder. |
| N15. The lease is the last one asked for, up to 640 ms or 3 s. | **No narrowing.** The server stops within the lease that it holds, and no heir acts before that has run out. The longest still leaves 2 s of the 5. |
| N16. Packets can leave late without the gate, or from a machine that is paused with its clock. | The first is the operator's choice against the default. For the second **no fix is possible**: that machine has no sign that time has passed, and phones know no epochs. |
| N17. A packet that a shaper or a paused link already holds can leave after the lease. | It left the server's gate within the lease, so it is a packet that the network delays. **No fix is possible**, since a switch can hold it as well. The list of assumptions now names it. |
| N28. Recorded runs broke P1 to P7, and a rolling upgrade with the ledger was untried. | **Partly mended.** The upgrade from c33e5c9 and its roll-back pass under calls. Later runs of `outage-at-peak` and `random-faults` left no call without a record. The runs that still fail are bugs, which the README's known issues list. One `boot-storm` on crowded cores that missed 62 records was never traced. |

Three pairs of pages disagreed here. K8: a carrier gets the billable number in `Diversion` when a call is signed, since a changed `P-Asserted-Identity` would break the signature, and the page now says so.
K14: a server that is replaced again and again waits longer each time, which keeps it from silencing calls over and over; both pages now say that. K16: the gate needs `CAP_NET_ADMIN` in every mode of addresses.
