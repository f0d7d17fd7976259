# Bad links and starved servers

## The problem

A lease shows that small datagrams reach a majority of members. Four faults left it intact and the calls silent or stalled: 22% loss on one server's cluster link, frames dropped between two servers only, one blocked port, and 100 busy programs on a server's core.
Nothing named any of them, and the silent calls were billed.

## Mend, go round, or replace

| Option | Verdict |
|---|---|
| Mend: a shorter retransmission time on the signalling link | Built, as two socket options. It helps only until a server is replaced, and does nothing for audio. Its gain was not measured by itself. |
| Go round: audio and signalling through a third server | Mends a pair cut and nothing else. It needs a second routing rule in both links, and a third server. |
| Drain the server | A drain hands calls over on the very links that are bad. |
| **Fence it, and keep its next incarnation from work** | Chosen. One path covers all four faults, and it is the best tested one. |

Only the first and the last were built. A fence drops the calls that ring there, and with fixed addresses takes those addresses out of use.

## Measuring

**Audio** is probed, and not judged by the calls' own packets. A silent link and two silent phones look alike, and an idle server would have no opinion: with only two busy servers, nothing could tell which end of their link is at fault.
Probes take the audio's own sockets and threads, and are as large as a full bundle, so a wrong MTU shows too.

Ten probes a second are too few to tell 22% from bad luck within 2 s, and fifty cost too much on an idle cluster. So the rate rises as soon as one is missing. In the meter's tests a dead link is found within 1.6 s and 22% within 3.5 s, on each of 200 seeds.
Ten simulated hours at 1%, and an outage of 900 ms every 5 s, raise nothing.

**Signalling** is judged by whether the kernel can keep a connection, and not by an echo. An echo would pass through Go's scheduler, and be seconds late in a boot storm. Replacing the busiest server then would only move the storm.
For the same reason a late audio probe is still answered.

**Starvation** cannot be left to the starved server to publish, since its loop hardly runs. Its audio thread has a higher priority, and sets a flag in its echoes. Its peers publish that.
A server that gets over half a core is late through its own work, and is left alone: its heir would inherit the overload.

## Choosing

Both ends see a bad link alike, so the rule looks at all links and picks the server without which most are gone. Each server computes it from the same view, and the fence is conditional on the other end's entry. So one bad link never costs both its ends.

At 10% loss the links of a bad server cross the threshold one by one, and the first alone would be a coin toss. Two hints break the tie: how many of a server's other links lose anything, and whether its writes are slow.

## What the tests found

- **A server whose own signalling port was blocked came back again and again**, five times in 30 s of the simulation. It could dial everybody, so it thought itself well. A server now also misses the peers that have never dialled it.
- **Fences failed on their own evidence.** Each change of a hint rewrote the entry on which the fence was conditional. Hints now only grow while the links stay the same.
- **A starved server that had lost its lease was never named.** It was too slow to answer `status`, and its peers spoke only of servers with work. They now name any.
- On a machine with a load of over 100, one warm-up saw two attempts to fence a server without any injected fault. Both failed on their conditions. The log did not yet give the reason, and now does.

## The other ports

A blocked port of the store or the API stops no call, because other members serve. That hides it until the next fault. Each node therefore knocks at the next node's TCP ports every 2 s, and names one that stays silent while the others answer.

## In the lab

One run of each, with the times in milliseconds. Those marked * ran on a machine so busy that the lab voided them, and show only the order of magnitude.

| Fault | Scenario | Until the fence | Worst silence |
|---|---|---|---|
| 22% loss on the store's leader | `lossy-leader` | 2,257 | 119 |
| Two servers cut apart* | `pair-cut` | 3,359 | 3,696 |
| Then the audio port of one of the last two* | `pair-cut` | 2,362 | 2,522 |
| The audio port | `blocked-ports` | 2,211 | 2,267 |
| The signalling port | `blocked-ports` | 3,243 | 2,902 |
| Each of the other five ports | `blocked-ports` | nobody is replaced | 34 to 41 |
| 100 busy programs* | `busy-programs` | 2,739 | 1,567 |

In `lossy-link`, on 12 cores, the fence came after 2.2 to 3.1 s. Three fresh seeds passed with worst silences of 472, 441 and 611 ms. A fourth kept every limit, with 858, but was void because the lab's own audio ran late.
Two earlier seeds, with 578 and 545, failed on needless re-INVITEs, which were a fault of the liveness checks and have since been mended.

A port that is blocked on every server of a large cluster is named and not mended. Only consolidating all calls on one server would mend it, and that server could not carry them.
