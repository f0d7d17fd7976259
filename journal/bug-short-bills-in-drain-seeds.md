# About one drain seed in 1,500 still gives a short bill

**Found by** a model that ran unseen seeds of `TestDrainSeeds`, in which ends mute at any time and a third of them ignore OPTIONS. Three of 4,000 from 31700000 remain.

| Seed | Short by | What the trace shows |
|---|---|---|
| 31701533 | 1.3 s | A server's probes went unanswered, with no fault near, so it took a BYE for a late copy. The end had just muted and had answered no probe, so it was billed to its last packet. |
| 31703977 | 2.2 s | A server took itself for cut off for 0.2 s, with no fault near, and was drained. A silent end's bill then ended 2 s before that drain. |
| 31701760 | 1.4 s | The link between a talking end's holder and its owner was blocked for 3.5 s, and the holder was replaced. What its anchor had heard meanwhile was lost with it. |

**What was tried.** [Eight other causes](bug-short-bills-in-rare-seeds.md) in such seeds are mended. Nothing was built for these. In the first two a server cannot tell ends that ignore its probes from a lost way, though it could count other
messages that arrive meanwhile, and the simulation does not tell it of those as a real node does. In the third the holder could send its reports by way of another server, as it does a BYE.

**Test.** `go test ./internal/sim -run 'TestDrainSeeds$' -first 31703977 -seeds 1`, for as long as no change makes that seed play differently.
