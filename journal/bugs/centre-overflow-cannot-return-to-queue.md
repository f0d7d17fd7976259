# A caller whom a full queue sent to a desk was hung up on when the desk sent it back

**Fixed.**

**Who found it.** A model that tested the fix for [full queues in a circle](centre-full-queues-count-one-caller-often.md), which had caused it, and had written none of that.

**How it showed.** The queue had emptied while the desk rang, and the caller was turned away all the same.

**Cause.** The queue counted as full however long ago it had refused the caller.

**Fix.** It counts as full only for an overflow that comes back within a second.

**Test.** `TestACallerMayReturnToAFullQueueAfterADeskHasRung`, and [the script](../../test/repro/centre-overflow-cannot-return-to-queue).
