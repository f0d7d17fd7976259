# A carrier misses its re-INVITE after a slow move

**How it shows.** `slow-moves` failed its one run at full size on an idle machine. After the first loss, two ends on the busiest trunk got no re-INVITE from their heirs. No call was lost.

**Cause.** The late claims were a wrong lead: the call that missed its re-INVITE had been claimed after 0.7 s, and was waiting for its turn when it ended. The busiest carrier challenges each request, so each of its 472 ends took two turns.
Every server has an equal share of the carrier's rate, and the two heirs of the lost server's calls had 82 and 87 of those ends where the others had about 50. Their last turns came 10 and 11 s after the loss.

**Fix.** A re-INVITE that takes a turn answers the dialog's last challenge in advance (RFC 3261 §22.3). After a slow move a probe has always drawn one. A carrier that no longer takes that nonce challenges again, which costs what it did before.
The late claims had [a cause of their own](../slow-moves.md#connections-at-an-heir-whose-address-is-on-its-way).

**What was considered.** One nonce for all of a trunk's calls would also help where no probe goes first, but its counts would arrive out of order, and a carrier may take that for a replay. Shares that follow each server's need would take a message between servers for each trunk, and turns that can be taken back.

**Test.** `TestAPacedReinviteAnswersTheChallengeThatAProbeHasDrawn`. The scenario's first fault, with all 2,500 calls but 12,000 phones, missed one re-INVITE before and none afterwards, in one run each.
