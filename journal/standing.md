# One standing, and one decision for a cut between sites

## The problem

A server's entry had 12 booleans. Four detectors each wrote some of them, in seven places, and their readers combined them in their own ways.
And the rule for bad links replaced nobody if over a third of the servers would have to go, so calls across a cut between two sites stayed silent until it ended.

## The standing

Detectors fill in `Findings`. `decide` is a pure function of those and the view, and `Entry.Publish` alone writes the server's fitness. Seven booleans became two enumerations, `Standing` and `Ends`.
`Fenced`, `Draining`, `Asked`, `KernelGate` and `ProbesWork` stay: they are facts or orders, and hold beside any standing.

| Stored as | For | Against |
|---|---|---|
| A new field | No mapping | Both forms must be written until the upgrade is finished, and fcf2955 drops the new one when it fences or drains a server. |
| **The old flags** | A roll needs nothing. | A mapping of 58 lines. |

The aim was less code, and that was missed. The change added 642 lines and removed 287, with the rule for groups, the mapping and the round trips.

## The cut

| Option | Verdict |
|---|---|
| Carry the traffic round the cut | A tie-breaker is one small machine, and would carry all the audio between sites. Not built. |
| Raise the limit of a third | Servers would go one by one, each after 700 ms of settling, and to heirs that go next. |
| **Fence one group with one write** | Two groups count if every link between them is bad, and none within one. That needs no site names. |

The group that has published nothing goes first, even if it is the larger: it may have lost the store, and could then not write the other's fence. A group is kept if its addresses could not follow.
Its servers return as `parted`. Unlike limping ones they share the work if they are needed, and they wait for a minute of good links.

## What went wrong

- **Unnamed sites lost 2 of 57 calls**, and 77 connections were reset. The holders had dropped their backups beyond the cut as late, so all marks were on the side that was then fenced.
  Waiting for a far backup helps only where sites are named. Guessing sites from round trips fails for a cloud's zones. An heir now asks a parted keeper by way of every member too, since one of them reaches both sides.
  Two runs then had no reset and no lost call, with worst silences of 2,727 and 2,607 ms.
- **One cut of 15 s earned a wait of 5 minutes.** The parted servers rejoined through the tie-breaker and were fenced again every 4.5 s, probably because their own members could not learn of them and so gave no lease. Each time made the wait four times as long. Those fences no longer count.
- **A parted site stood by while the other lost its uplink.** It has no ends to probe, and such a server heeded only a lone request. The requests of one other site now count as one.
  The first try drained the servers that asked. They passed their addresses to each other, since a draining server ranked above a parted one, and their calls could not cross the cut. So a parted server ranks higher, and fences.
  It then went on probation, and so gave the addresses back as the deaf servers rejoined: four more silences in 13 s. A parted server that is needed is now steady at once.

Of the 2.7 s, about 1.5 are the link meter's and 0.8 the settling. A link that carries nothing could be judged sooner than one that loses a fifth.
