# Two full queues that overflow into each other count one caller eleven times, and hang up on it without a word

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** `apply` accepts the loop. The reports gain 11 `joined` and 11 `overflowed`, and the caller gets BYE with no prompt.

**Cause.** internal/provision/directory/queue.go check refuses only an overflow into the queue itself, so only maxUnasked in internal/call/script/script.go ends the rounds.

**Fix.** An overflow fails if it leads back to a queue that has just turned the caller away, and the caller is told that nobody is available. Provisioning still accepts the circle, which is useful while either queue has room.

**Test.** `TestFullQueuesTurnACallerAwayOnceEach`. [The script](../../test/repro/centre-full-queues-count-one-caller-often) has the steps.
