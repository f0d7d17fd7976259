# With fixed addresses, a request could reach an end after a newer one

**Found by** seeds 330265 and 9702598 of the simulation.

**How it showed.** A call gave a request up and sent a newer one from another service address. The older one was still on its way to its own holder, and left after the newer. No call was lost.

**Cause.** Requests kept their order only on the way to one holder.

**Fix.** When an end's next request is for another holder, the owner first asks the last one for an answer, which follows all that it was given. A holder that is fenced sends nothing, and is not asked.

**Test.** `TestRequestWaitsForTheHolderOfTheOneBeforeIt`. Seed 9702598 plays the same story, and passes.

**Cost.** One round trip between servers when an end changes its address, and a new kind of order. A holder of the last release does not answer it, which costs 1 s in a rolling upgrade.

**What failed.** At first the BYE for a stray response did not wait, and in harsh seed 20209824 overtook a probe that did.

In seed 77004556 a 200 with a newer description overtook a re-INVITE that had been given up, so the end saw its versions go back. Such a 200 now waits too (`TestAnswerWithADescriptionWaitsForTheHolderOfAnOlderInvite`).

**What remains.** The wait ends after 1 s, since a broken link may be why the end moved, and its audio may depend on the request. A request that a link holds for longer cannot be called back. To the end it is a datagram that the network delayed, which RFC 3261 §12.2.2 has it refuse.
