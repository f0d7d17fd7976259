# A few seeds with several faults still give a short bill

**Found by** seeds that no fix had seen, under [the stricter judge](bug-sim-excuses.md): 200,000 usual ones from 24000000, at b41fc59 and for the last 40,000 at fec188c, and 40,000 harsh ones from 22000000 a few commits before b41fc59.

| Seeds | Short by | What the trace shows |
|---|---|---|
| 24000808, 24010296, harsh 22031421 | 1.5 to 2 s, in a callee's leg | A surviving server had read its first 200, and a later copy dated the leg. The call was between owners. Where the first was dropped is not traced. |
| 24028276 | 1.6 s | The owner was lost 0.7 s after another server had been frozen for 1 s. Probably that server, as the heir, took its own outage for the owner's too (`lastWorked`). |
| 24161533 | 1.01 s | Not traced. |
| Harsh 22007074 | 1.5 s | The end's holder crashed at the end of an outage. Not traced. |
| Harsh 22012722, 22019936 | 40 s | After a long outage the heir claimed the call, and died within 60 ms. The judge counts the 1.5 s before that as time in which it could have saved that the ends were back. |

Drain seeds 20101279, 20200703, 20202296 and 41000548 were 1 to 2.3 s short at earlier commits. In the first, a server that had no answer to a few probes probably took a BYE for a late copy.

**What was tried.** Nothing was built for these.

**Other failures** in those ranges are no bills.

- In 24104999 and 24141077 the judge says that the ledger took a fenced server's write. It did not. A server's batches reached the ledger out of order, probably because the simulation lets hurried work overtake a handler that it has frozen.
  The ledger refused the batch and fenced its sender, but the judge counted the fence that the batch had carried.
- In 24170861 a saved call stayed silent. That is [fixed](bug-moved-phone-taken-for-local.md).
- In harsh 22034384 a ring group's member on TCP was never rung. That is [fixed](bug-phone-on-new-address-not-rung.md).

**Test.** `go test ./internal/sim -run 'TestSeeds$' -first 24028276 -seeds 1`, for as long as no change makes that seed play differently.
