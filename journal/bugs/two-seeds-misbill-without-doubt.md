# Two of 16,800 fresh seeds had a wrong bill with no doubt

**Fixed.**

| Seed | Cause | Fix |
|---|---|---|
| 6613773359, a callee's leg 1.9 s short | A server woke from a blackout, and froze for 176 ms before it had read its sockets. That was too short to count as a pause, so a 180 of 2 s before passed for fresh, and bounded the answer. | A loop that misses a turn as soon as it has woken is still in its first pause. |
| Harsh 6613771671, a callee's leg 7.8 s long | The owner repeated its INVITE after an outage. An old copy of the 200, which had waited in the connection, passed for the answer to that, and so for proof that the callee was still there. | Once a callee has answered, no response to its first INVITE proves anything. |

36,000 further seeds from 8130000000 had one more. In harsh 8130005750 a caller's ACK was lost, and it hung up in an outage. The network doubled the last copy of its BYE after 0.5 s, so that passed for the first, and the bill was 32 s too long. A 481 before that would have refuted it, but none counted from a caller without an ACK. It now does if the caller's audio has shown that it had our 200.

36,000 from 8140000000 showed that the second fix was not whole. In harsh 8140003037 such an old copy still showed the connection to be flowing, and so dated the BYE behind it 8 s late. It no longer does.

**Test.** `TestSeedsThatHadAWrongBillWithoutDoubt`.
