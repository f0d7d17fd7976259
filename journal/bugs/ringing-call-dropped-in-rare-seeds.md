# A call that is not yet answered was dropped in rare harsh seeds

The caller got 503, the callees CANCEL, and the record `server_lost`. Nothing was billed.

**Found by** the simulation. Each of these failed with "the ringing call of ... was dropped":

```sh
go test ./internal/sim -run 'TestHarshSeeds$' -seeds 1 -first 19020748
go test ./internal/sim -run 'TestHarshSeeds$' -seeds 1 -first 19027617
go test ./internal/sim -run 'TestHarshSeeds$' -seeds 1 -first 18000728
```

| Seed | What happens |
|---|---|
| 19020748 | The store has no majority for 2 s just after the call's first save. It loses members just after the second save, and an heir claims the call 7 s after it began. |
| 19027617 | A blackout of 20 s follows the first save. The first heir is drained at once. The second asks a callee whether it has had the INVITE, gets 420, and ends the call. |
| 18000728 | The store loses members for 20 s just after the first save. The first heir freezes as it saves, and the second ends the call. |

**Cause.** An owner gives 503 when a call's first save is late. An heir that comes over 3 s after the call began, and does not find `Begun` stored, must allow for that. It goes on only if a callee proves to be ringing. Two things kept that proof from it.

- Only a message or a count set `Begun`, so a second save for an outage or a timer lacked it. A refused call takes no more steps, so now any step after the first save sets it.
- The callee's ring time had run out in the outage. The heir cancelled it in the step in which it asked, and the next heir found nobody to ask, or a member that had never been rung. The ring time of a callee that is asked now lasts until it responds, or for 4 s, and any response but 100 and 420 is proof. Adding the 4 s outright made a caller wait too long for voicemail.

**A wrong guess** was that a fix must ask the caller whether it still waits. The callee knew enough in all three seeds.

**Test.** `TestSeedsThatOnceDroppedARingingCall`.
