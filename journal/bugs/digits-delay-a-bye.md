# Digits held a BYE back for as long as they took

**Found by** following up a lead from earlier tests.

**How it showed.** A carrier that answered each INFO slowly got its BYE up to 19 s after the hang-up, and would bill that time.

**Cause.** Digits go ahead of a BYE. Each had 1.5 s for its answer, but up to 32 can wait, and nothing limited their sum.

**Fix.** All of an end's digits together have 0.9 s from when it leaves the call. The rest are given up. None of those was confirmed to its sender.

**Test.** `TestDigitsHoldAByeBackOnlyBriefly`.

**Cost.** A digit that is pressed just before a hang-up outlives one lost copy, as before, but a long run of them to a slow end is cut short.
