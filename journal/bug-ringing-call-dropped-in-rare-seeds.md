# A call that is not yet answered is dropped in rare harsh seeds

**Open.** The caller gets 503, the callees CANCEL, and the record `server_lost`. Nothing is billed.

**Found by** the simulation. Each of these fails with "the ringing call of ... was dropped":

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

**Likely cause**, from the stories and the code, and not confirmed by a change. An owner gives 503 when a call's first save is late. An heir that comes over 3 s after the call began, and does not find `Begun` stored, must allow for that (`mayBeRefused` in `internal/call/faults.go`). It then goes on only if a callee proves to be ringing. The judge excuses the drop only if no callee was ever rung, and in these seeds one was.

**What a fix needs.** The heir must learn whether the caller still waits, which only the caller knows. Setting `Begun` sooner would ring callees for a caller who has had 503.
