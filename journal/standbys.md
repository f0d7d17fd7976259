# Standbys: audio that waits for no store

## The problem

After a lease had run out, the audio waited for the fence in both logs and for a list of the calls. On one segment that is 15 ms. With sites 70 ms apart and the leader's site lost, `far-sites` had its report at 246 ms,
its fence at 731 and its list at 1,236. With syncs of 2 s it took 8 s, and calls were lost. [Warm heirs](warm-heirs.md) had rejected the alternative for one segment, so we built it and compared.

Two things have to leave the store: the proof that the old holder is quiet for good, and the anchors as they last were.

## Who may relay

| Option | Verdict |
|---|---|
| Grantors withdraw the lease on their own disks | The old option A. It keeps one sync in the silence, which is 2 s in the very case to be mended. A withdrawal by one grantor is permanent, so it needs a majority's agreement first, and that is another round trip. An old disk forgets it. Only modelled, in `experiments/warmheir`. |
| They withdraw it in memory, and the heir takes over in full | A restarted grantor cannot know whether an heir has acted. Either the old holder can return under an older epoch, or every server must be fenced after an outage. Not built. |
| **They lend the address for a while, for audio only** | Chosen. A loan is a second lease, so a restart need only assume that one is running. Nothing is taken over and no new epoch is used, so it is harmless if the holder returns. The fence follows as before. |

The price is that SIP on the address still waits for the fence. The old design also stays, since it does all the rest, and all of it below level 2, with slow moves and with the `sockets` engine.

Grantors choose the standby themselves, from a record in the store. Having the standby ask would cost a round trip after a surrender, which comes without warning.

## The anchors

| Option | Verdict |
|---|---|
| Owners copy to the standbys | It runs beside the save. But a new owner does not know where the last one left copies. |
| The holder's renewals carry a count of its changes, and vouch for the copy | No wait for a slow standby. But a holder that dies between a renewal and its copy spoils the whole address, and with 18 servers lost at once one would. |
| **The holder copies, and confirms a cut only once its standbys have** | Chosen. To hide that round trip, the owner has the anchor withdrawn as it begins its save. |

In the simulation, with sites 70 ms apart, a hold takes 156 ms with standbys and 155 without. Without the early withdrawal it takes 228.
A standby that does not answer delays a hold by 300 ms, two round trips and a write, once.

## Results

Worst silence in ms. "Before" is the fence in the store alone.

| Run | Before | With standbys |
|---|---|---|
| `leader-loss` at Harborline's size, alternately on 32 calm cores | 181, 110, 117 | 91, 142, 80 |
| Its median call | 102, 52, 51 | 41, 42, 43 |
| Its last claim | 236, 158, 127 | 290, 229, 198 |
| Its host's CPU, s | 1,267, 1,194, 1,096 | 1,197, 1,168, 1,148 |
| `gray-slow-disks-stall-takeover --leader`, one run | 8,100, and 34 calls lost | 88, and none |
| `two-sites`, the rack; an address takes 100 ms to move | 979, 1,138 | 419 |
| `two-sites`, the site | 2,102, 534 | 365 |

The `two-sites` runs are single ones on a shared machine. In the last, the loans came at 238 ms, the fence at 712 and the list at 970, so the old design would have given over 1,000 there.
The claims land about 70 ms later at Harborline's size, in each of the three pairs. We did not trace that.

## The lease between sites

What is left is the lease. It was 2.5 times the wait for a renewal, and so counted the round trip, which hardly varies, 2.5 times. It now counts twice. On one segment nothing changes.
These are the small `sites-*` scenarios, several at a time on a shared machine, with the 100 ms of the move taken off:

| Worst silence, ms | Before | After, at a load of 30 to 60 | After, at a load of 70 |
|---|---|---|---|
| One server | 342, 343, 261 | 281, 245, 280, 337, 221, 639 | 338, 401, 353 |
| The leader's site | 540 | 242, 222 | 244 |

One server therefore misses 300 ms whenever the machine has stalled in the last 5 s, since leases then grow, to 640 ms in the worst run. On a virtual clock, 30 minutes of 1% loss and 10 ms of jitter at 70 ms gave no lapse with either rule
(`go test ./internal/cluster/lease -run Noisy -noisy 30m`). On real processes `sites-noisy-link` was run for only 200 s, and replaced nobody.

## What went wrong

- **The model found a hole** in striking a standby off. A majority had seen the new record, but one of them had lent under the old one just before, and its loan outlasted the holder's grant. A grantor now names the new record only when no loan runs.
- **All servers kept each other from their leases.** After an outage of 144 ms each had lapsed, each was the next one's standby, and each loan in use went on for good. The simulation found it once its store could hang. A standby now needs a lease of its own.
- **A restarted member got healthy servers fenced**, where the majority needed it. It refused them for the loan that it assumed, heard a new server with a lease, and reported them. That was one of 600 seeds of a lost site.
- **A quick restart cost a second gap.** Its fence named no heirs, so the loans had to run out first. It now names the standbys.
- The reopening gives anchors the next epoch one by one, which used to be hidden by the silence. An anchor now takes the epoch before until the call is claimed, since that is still the call's own.
- **A copy could keep an anchor from its call.** An attended transfer moves an anchor to the other call. If the holder was lost before its standby had heard of that, the heir refused every order for the anchor, and the end needed a new one
  and a second re-INVITE. The seeds had let that pass, since the call went on. An anchor that is still as it was copied now gives way to the first order of any call. `test/repro/fence-standby-keeps-anchor-of-other-call` shows it.
- We meant to keep the record of standbys in the server's entry. Every change of it would have spoilt a fence or a handover that was conditional on that entry.
- `go test` kept the result of a model that had changed, since only `spin` had read the file.
