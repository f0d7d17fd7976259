# About one drain seed in 1,500 gave a short bill

**Found by** a model that ran unseen seeds, chiefly of `TestDrainSeeds`, in which ends mute at any time and a third of them ignore OPTIONS.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| Drain 31701533 | 1.3 s short | A server doubted that it reached its ends, though one had just answered a re-INVITE. That end had changed calls in an attended transfer. The server awaited the answer under the new call's id, and the end's tag named the old one. For the same reason a drain waited 6 s for an INVITE that had been answered. | A packet carries the call that its tag names, where that differs. | `TestDrainDoesNotWaitForAnAnsweredReinviteOfAnEndThatHasChangedCalls` |
| Drain 31703977 | 2.2 s short | All the ends of a server ignored OPTIONS. It cannot tell that from a cut, so it took a silent end's BYE for a late copy. | Such a BYE is left unanswered for up to 0.6 s. Only the second copy follows the one before by 0.5 s, so the end itself shows whether it was the first. This also dates a hang-up just after a real fault. | `TestSilentEndIsBilledUntilItsByeThoughItsServerHasDoubtedThatItIsReached` |
| Drain 31701760 | 1.4 s short | The link from a holder to an owner was blocked. The holder was replaced 0.7 s after a BYE, before it had sent that by way of a third server. | Once a link is known to be blocked, requests go round it at once. | `TestByeGoesRoundALinkThatIsKnownToBeBlocked` |
| 90035730 | 1.5 s too long | The network and a planned move each lost a copy of a BYE. It was not dated midway, because an outage 2 s earlier had marked it as late too. | It is dated midway in both cases. | Two cases of `TestByeThatAPlannedMoveAndTheNetworkHaveBothDelayedIsBilledWithinASecond` |
| Harsh 90131089, 90131273, 90120095 | 7 to 19 s too long | The second fix above caused this. A BYE that lay in a frozen machine is dated at the thaw, which its next copy happened to follow by 0.5 s. | No copy is drawn for a BYE that is dated at its server's waking. | `TestByeThatIsDatedAtAThawIsNotTakenForTheFirstCopy` |
| Harsh 90101805 | 1.01 s short | After a power cut a loss is dated by a heartbeat, to within 0.5 s. A talking end was still out of touch from an earlier fault, so 0.5 s more were left out. | That is not done for an end that has been heard since, and has kept its address and its flow. | A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere`. Its case for 30232385 now loses its address, as that seed did. |
| Harsh 90141176 | 1.1 s short | The same, for a talking phone that had lost its connection. It had long been back, but nothing had asked it. | It gets one OPTIONS, which waits for its new connection. | `TestTalkingEndThatHasLostItsConnectionIsAskedAtOnce` |
| Drain 91000050 | 2.9 s short | A server whose ends ignored OPTIONS was drained as cut off. A muted phone gave 100 Trying to the next re-INVITE and hung up, and its BYE counted as late. | A request that follows such a response on one connection is dated by its arrival. | A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere` |
| Drain 91002968 | 1.04 s short | A carrier muted, ignored its probe, and hung up a second later. A crash took its BYE's first copy, so it was billed to the mute. | The gaps of 1 s and 2 s tell the second and the third copy too. They are waited for only if that would add 0.9 s to the bill. Every later gap is 4 s, so nothing dates a later copy. | `TestEndThatHasJustMutedIsBilledUntilAByeWhoseFirstCopiesACrashTook` |
| Drain 83000437 | 1.4 s short | A muted phone had answered on its connection since a crash, which shows that its next request is not late. A transfer then handed its call to another server, and that answer's time was not stored. | It is stored. | A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere` |
| Drain 83003799 | 1.4 s short | A muted phone seemed to ignore a re-INVITE, so its connection counted as stalled. The re-INVITE was still waiting for a slow store. | The time to answer counts from when it leaves. | A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere` |
| Drain 83002793 | 2.0 s short | The link from an anchor's holder to the owner was blocked from the answer on. The holder was replaced with all that it had heard, and the end's BYE died with its connection. | Once such a link is found, the owner asks its anchors there, and the questions and reports go by way of a third server. | `TestReportGoesRoundALinkThatIsKnownToBeBlocked` |
| None | Too long, by reading | The fix for 91000050 also dated a BYE that a phone had repeated on a new connection. | A response counts only on its own connection. | A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere` |
| Harsh 82017992 | 1.04 s short | As in 90101805. The earlier fault was the same power cut, which the end's holder had dated 0.5 ms sooner. | No more is left out than the time for which the end had been out of touch. | The same |
| Drain 83100305 | 1.4 s short | A muted end's BYE came just before its owner crashed, and was replayed to the heir. It was doubted for having come within 1.5 s of the outage's end. | One that came before the outage began is not doubted. | The same |

Each test was seen to fail without its fix, but for those of 90101805, 90141176 and 91000050, whose seeds were.

**Cost.** A silent end that hangs up over UDP within 4.5 s of a fault may wait 0.6 s for its 200, or rarely 2.1 s, and the record waits as long. The other end is cleared at once. A packet between servers has one more optional field, and so has a stored leg.

**Wrong guesses.** The first two seeds were put down to the simulation's not counting received messages, as a real node does. In the second no message came at all. In the first one did, and was not recognised.
Ignoring the silence of ends that are known to ignore OPTIONS was weighed and not built: in a real cut their bills would then be too long.

## What was left

83103003 is fixed: its record waited for a flush over the blocked link. See [the design](../bills-from-evidence.md). 83100155 plays differently now, and was not traced.

Three of 5,000 later drain seeds failed, and two still do. There was no time to try a fix for them.

- In 83100155 a callee on TCP answers at 2.6 s, and its leg is billed from 4.1 s.
- In 83103003 a muted end accepts our BYE. Its owner, which has a blocked link, is replaced 0.9 s later without having saved that. The call is 2.1 s short.

`go test ./internal/sim -run 'TestDrainSeeds$' -first 83103003 -seeds 1` shows the second, for as long as no change makes that seed play differently.
