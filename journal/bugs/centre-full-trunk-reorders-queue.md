# A full trunk made a queue serve its callers out of order

**Fixed.**

**Who found it.** A model that tested [a fresh fix](queue-declined-caller-stalls-line.md) and had written none of it.

**How it showed.** An agent behind a full trunk was first rung for the second caller.

**Cause.** Every failure but `unreachable` counted as the agent's refusal.

**Fix.** Only `busy`, `refused` and `no_answer` do.

**Test.** `TestAnAgentPassesOverACallerThatItHasDeclinedTwice`. The script is `test/repro/centre-full-trunk-reorders-queue`.
