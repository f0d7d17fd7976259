# A cut between sites, and a lost uplink

## The problem

A cut between two sites silenced the calls across it for 2.8 s: 1.6 s to call each link bad, 0.84 s for all findings to settle, and the writes. Those waits keep a blip or a stalled server from being replaced, so they could not simply be shortened.

## What was chosen

A link is now also *silent*, once three probes in a row are overdue and the first by 180 ms. That proves little, and so it is used in only two ways.

| Use | Why it is safe | Worst silence before and after, ms |
|---|---|---|
| Audio goes by way of a third server | It is undone by the next answer, and needs no decision. [We had rejected it](bad-links.md) as a cure, and the replacement still follows. | 2,400 to 3,700 in earlier runs; 399, 364, 384 |
| A whole other site is silent, and none of one's own | A site's servers do not stall together and keep their leases. Once every server of one site has published that, no later finding can change the verdict, so nothing waits to settle. | 2,789; 604 to 1,128 in 19 runs, with a median of 741 |

The runs are the small `sites-*` scenarios, three or four at a time on 13 cores of a machine at a load of 30 to 75. The figures include 100 ms for the address's move, except with BGP.
The fence is conditional on each fenced server's entry, so their own findings spoilt it up to seven times in a row. A server now adds nothing to its finding of a cut for 1.5 s.
 Letting one server fence the other site on its own finding would save a write, but its own routing may be what has failed.
The price is that a cut of 0.4 s now moves half the calls, once; the site then stays parted for a minute.

## A drain in a cut

When the working site was drained, the parted servers found no sound server left, and became steady. Calls were then offered across the cut 25 times each, and the two sites' servers fenced each other every 2 s.
Stopping the drained ones cost 4.1 s of silence, and left 49 ends stuck. Parted servers now publish their links, and count as heirs only once those to whom they have none are fenced.
Stopping them now costs 1.4 to 2.1 s and no call, since the parted servers are no standbys. Finishing the drain by fencing the drained site was not built: it would give a gap of about 500 ms, and stopping the servers has the same effect.

## The uplink

A site that had lost its uplink refused work for 20 s, even when the other then lost its own. With the uplinks failing in turn for 7 s, the second, third and fourth cuts were not taken over at all.
Our first idea was one early try. But then a blip at the good site sends the calls to the dead one, and the good one must not refuse them back. So both try at once, for twelve holders in a row, and only then back off.

A try of a dead uplink cost 3.7 s: 1 s for the address to arrive, and 15 probes 100 ms apart. A server that was cut off now waits 0.4 s and sends four at a time. In `sites-uplink`, which has one such try, the worst silence was 1,688, 1,090 and 1,410 ms. With the uplinks failing in turn it was 3,864 and 2,140. A try that moves no call would need an address without phones,
or probes from the machine's own address, which carriers may block. Neither was built.

## A subnet for each site

Such sites cannot take each other's addresses, so fencing one would lose all its calls behind NAT, and not only those that cross. But calls across the cut were then silent until their callers gave up.
Both sites still reach the tie-breaker, so that now passes their traffic on. It has no relay and needs none: it forwards sealed bundles of audio as they are, and the bytes of the servers' TLS connections.

| Question | Chosen | What lost, and why |
|---|---|---|
| Which member? | Every one that runs no server gets a copy. Only the tie-breaker can deliver it, and the receiver's check for replays drops any second. | A view does not say where a member is. Probing through each would need echoes that come back the same way. |
| How much? | 50 Mbit/s, shared equally among the servers | Without a limit, the audio could fill a small machine's line. Both sites' leases would then lapse, and a partial outage become a whole one. The figure is a guess at what any data centre gives. |
| For other layouts too? | No | It would end their silence about 200 ms sooner, but load the tie-breaker just when the fence needs it. Not measured. |
| When does signalling go round? | When a direct dial has failed, which is about 2.5 s into the cut. The direct way is tried again every 5 s. | Going round at the first silent probe would break a connection for every stall. |

In the first run of `sites-subnets-cut`, with a cut of 25 s, the worst silence was 396 ms, nobody was fenced, and all 500 phones that were tried rang. The slowest new call took 2.7 s to ring.
The limit was not reached in any run, and the simulation has no model of this way.
