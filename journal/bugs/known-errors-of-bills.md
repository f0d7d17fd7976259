# The manual's two known errors

**One is fixed, and the other narrowed.** Each was a wrong bill with no doubt.

## A short stall as a silent party hangs up

**Fixed.** TCP keep-alives show a stall of over 1.2 s. A shorter one can still hold a BYE back until TCP's third copy, 1.4 to 1.7 s later, and nothing was in flight to a party in a pause of its speech or without pulses.

| Option | Result |
|---|---|
| State a doubt | Every ordinary hang-up of such a party would have one, since it looks the same. Both judges forbid a doubt without a fault. Not built. |
| Pulse every pause of speech | It costs 1.4 requests a second for each phone that suppresses silence. Not built. |
| Date the BYE 0.75 s early, and no earlier than the party's last sign | Delays of 0, 1.1, 1.4 and 1.7 s are all billed within 1 s. Chosen. |

The price is that an ordinary such hang-up is billed 0.75 s short, unless the anchor has had a later packet.

My first version did so in every call. In recorded seed 269 a lost 200 had already put the start 0.27 s late, and the two added up to a needless doubt. A call whose start may be late now keeps the BYE's arrival, so the error is left where a stall meets such a start.

**Test.** `TestByeThatAShortStallHeldBackIsNotBilledUntilItCame`.

## A first mute in a fault

**Narrowed.** An anchor that outlives a fault takes the stop of a party's audio for its hang-up. The copies of a BYE on UDP leave at known ages, so one that is over 0.5 s out of step with that stop shows a mute, and the record then has a doubt. The bill waits up to 4.5 s after the fault for such a copy. Late copies are 4 s apart, so this finds about three in four.

**Test.** `TestEndThatFirstMutesInAnOutageAndHangsUpLaterHasADoubt`.

## What is left, and why

A callee whose [audio came before its 200](bills-lost-200-short-without-doubt.md) without early media, and a party whose [BYE came on a connection](bills-first-mute-in-outage-short-without-doubt.md), now have a doubt. So the second pair below needs a callee that sends early media or no audio.

In each case two runs give the cluster the same packets at the same times, and so the same record.

| One run | The other |
|---|---|
| A talking party hangs up in a fault, and no copy of its BYE arrives. | It mutes at that moment for the first time, and hangs up 10 s later, still in the fault. |
| A callee answers after 6.5 s. | It answers after 5 s, and the network loses two copies of its 200. |

No length is right to 1 s for both. A doubt would cover the second run, but the first would have it too: every hang-up that only an anchor witnessed, and every callee's leg that rang for over a second. The promise says that those have none, and both judges hold the cluster to that. So these errors can be traded for a doubt on right bills, by changing that promise, and cannot be removed otherwise.
