# With slow disks, an end could miss its re-INVITE after a takeover

**Fixed,** once the cluster is at level 2.

**How it showed.** A server is lost while two of three members take 2 s for a sync. In more than half of the lab runs, one to three of about 150 ends got no re-INVITE from the heir before their call ended. Their audio was back.

**Cause.** A call saves what it has learnt 250 ms later, and nothing was meant to wait for that. But the call took no step while any save was under way. An heir always makes such a save, so its calls stood still for 4 s or more,
from 250 ms after the claim. That held up a re-INVITE whose turn came later, its copies, and a callee's repeated 200. A step that needed a save then waited for two in a row.

**Fix.** The call goes on during that save. A step that needs a save meanwhile sends it at once, as the ledger's `Supersede`. That checks the owner and the epoch in place of the serial, which is not known yet.
It is submitted only once. A further try is an ordinary save, so no record can be written twice.

| In the simulation, with saves of 4 s | Before | After |
|---|---|---|
| A resume, 1 s after a hold | 7.3 s | One save |
| A blind transfer whose target rings for 1.2 s | 16.3 s | Three saves and the ringing |
| The second copy of an heir's re-INVITE | After the heir's save | On time |

**Options that were not built.** Putting the save off while disks are slow would lose more evidence for bills in a crash. Letting it keep the call's serial would let a claim succeed with an outdated summary.

**Wrong guesses.** It seemed that no re-INVITE was due to a callee that an heir takes over while it rings. It is, and the simulation shows it on the old code too. It follows the ACK, and so the save of the answer.
It also seemed that each re-INVITE waits for a save of its own. An heir's first request never does. A later re-INVITE does only on a connection or a fixed address, where the next heir must know its CSeq.

**The opposite fault** showed in two of the first five lab runs with the fix: a phone that was local to the heir got a re-INVITE. Its probe had waited 4.3 s for a save, and so seemed unanswered as it left.
Such a probe now has its time from when it leaves (`TestLocalPhoneHasItsTimeToAnswerAProbeThatWaitedForASave`).

**In the lab.** Eight runs of the scenario with the fix missed no re-INVITE. Three runs of the old build on the same day missed none either, so the proof is the simulation.

**Tests.** `TestAReinviteThatMissesTheHeirsFirstStepWaitsForNoSave` and `TestAStepWaitsForItsOwnSaveAlone`, and `stayline lab run scenarios/slow-disks.yaml`, by `missing_reinvites`.
