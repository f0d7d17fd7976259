# How much of the store must be on the audio's path

Sites and slow disks later reversed this choice: see [standbys](standbys.md).

## Problem

Once the claims were [out of the way](audio-before-the-claim.md), three things still lay between the end of the lease and the audio. From timestamps in the heirs, at full size on a quiet machine:

| Step | About 800 calls | 2,064 calls |
|---|---|---|
| The fence, until every grantor has it | 3 to 9 ms | 4 |
| Each heir's address write, until it holds the address | 5 to 18 | 4 to 11 |
| Beside that, the list | 9 to 35 | 14 to 23 |
| and then decoding it and reopening | 2 to 10 | 7 to 14 |

The aims were that a dead leader, and three times the calls, should cost nothing more, and 120 ms with a short lease.

## Options

**A. No store on the path.** Each address has an heir and a next epoch in advance. The heir keeps a copy of every anchor, and starts when a majority of grantors have withdrawn the lease on their own disks.
`experiments/warmheir/run` checks a model of it and times its path with real members and disks. It was not built into the server.

The model finds it safe under two rules, and unsafe without either: a withdrawal is on disk before it is told, and an end hears of a hold, transfer or hang-up only after the heir has confirmed its copy.
The second rule is the price. It costs little while the heir is well, but when the heir is slow or dead, every such step on a healthy server waits until it is fenced. Each server also keeps a second set of anchors,
all of which move whenever a server comes or goes.

| 200 rounds, five members on one 8-core machine; median (worst) in ms | By the store | By withdrawal |
|---|---|---|
| From the report until the heir may start | 6.1 (15.3) | 1.5 (3.1) |
| Before a hold may be answered | 3.2 (11.7) | 3.5 (13.0) |

**B. Do the reading during the lease, and let the fence vouch for it** (chosen). At half a lease of silence each survivor lists its share, with the revision of the silent server's write counter. It makes its fence
conditional on that revision, and puts the revision in the fence. Whoever has a list with the same revision knows that it is final, with no further read. Nothing is kept warm, and nothing is added to a call's steps.

**C. B, with the heirs named in the fence too.** That would save the address write. But every server would have to act on a holder that the store does not show yet, and registrations are conditional on the address's revision. Not built: [announcing early](announcing-early.md) hides that write.

## Why B

A was meant to avoid the election, and the election turned out not to be on the path: it [starts at half a lease](store-election.md), and in the traced run it was over at 78 ms, with the fence due at 155.
I had read the 574 ms of a run with a dead leader as an election. That run also had 1,127 calls, and a lost leader now costs what any server does.
That leaves A about 5 ms ahead when idle and perhaps 15 under load, less than one packet's spacing, against a new way for one server to stall another.

With B the list is in use at the moment of quiet, whatever its size. The anchors are reopened 1 to 10 ms later, before the addresses have moved. With all audio, single runs on a quiet machine:

| | Worst silence in ms |
|---|---|
| The store's leader, 653 calls | 224 |
| The store's leader, 2,072 and 2,114 calls | 252, 224 |

The first run with 2,133 calls gave 294, though the heirs had their addresses at 169. Each heir's one audio thread had twice its load, and took 40 ms or more to get help. It now gets help with the address.

With the address write hidden, all that A could still save is the fence less a synced withdrawal: 3 to 10 ms less 1.5, at full size on 32 cores. That does not pay for building it into the server.

## What nearly went wrong

- The counter covers only the silent server's own writes. A call that it had offered in a drain can be claimed and ended by another without any. The record now says that it is on offer, and such a list is not used.
- A survivor whose list is late must not fence at once, or its plain fence spoils everyone's list. It waits for the list, but only until the next report.
- I had rejected reading ahead because a false suspicion becomes a burst of reads. It does: about 800 small records, at most once a second for each suspect. A server that its warden excuses is not suspected.
- Two of my three tests of staleness passed with their rule taken out, because the heir's memory of epochs caught the same case. They now arrange an heir that knows nothing.
