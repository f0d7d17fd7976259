# A phone that answers in time while the disks stall is hung up on, and the record says `no_answer`

**Fixed.**

**Who found it.** A model that tested the cluster on stalled disks and had written none of it.

**How it showed:** a call rang for 10 s, the disks stalled from 5 s to 12 s, and the phone answered at 6 s. The caller got 480. Likewise a call whose caller had hung up in time was recorded as `max_length`.

**Cause:** a call takes no step while its save waits. It then took its events one at a time, and the first step ran all timers as of the present. So any event ahead of the 200 ended the ring time.

**Fix.** The owner tells each step for how long the events behind it may have waited. The timers that give something up run as of before that: ring times, the limit on length, timeouts of transactions, hosts and menus, and the waits for mobiles, pickups, transfers and verdicts. Events are counted off in batches, so an inbox that is never empty stops no timer.

Setting the step's whole clock back was rejected on reading: it would date bills too early, and shorten each timer that the step begins. Retransmissions, probes, session timers, the waits for a bill's evidence, a queue's longest wait, and the watch over an emergency call's hosts still go by the present.

**Test.** `TestAnswerThatWaitsBehindOtherEventsComesBeforeTheEndOfItsRingTime`, `TestByeThatWaitedComesBeforeTheLimitOnLength`, `TestKeyThatWaitedComesBeforeTheEndOfItsEntry`, `TestTimersNeitherPassAnEventNorWaitForGood`, and [the script](../../test/repro/gray-answer-in-stall-taken-for-no-answer).

**Cost.** Such a timer waits for the saves of up to two batches of events. An answer that comes after the ring time, but in the same stall, connects the call too.
