# Digits sent by INFO were lost in a crash, or played twice

**Found by** a model that read the manual against the specification and had written neither.

**How it showed.** An heir dropped every digit that had been accepted and not yet confirmed by the other end. After a first fix it still dropped the one in flight, for an end on TCP, TLS or a fixed address. An owner that lost only the end's holder repeated that digit at once, in a form that the end could take for a new one.

**Cause.** Nobody knew whether the digit had left, and a digit played twice is worse than one lost.

**Fix.** A digit is saved with its CSeq, its flow and the time before it leaves.

- On UDP a copy keeps the first one's Via, so that the end knows it even from another address.
- A connection keeps no finished transactions (RFC 3261 §17.2.2), but loses nothing either. Responses to INFO are replayed to an heir for 5 s, so one that has not come after a wait shows that the digit never left. Only then is it sent again, under the same CSeq.

**Test.** `TestDigitsThatWaitAtACrashArriveOnce` and `TestDigitsOnAConnectionArriveOnceThroughACrash` have a crash at each step. See also `TestDigitThatMayHaveArrivedOnAConnectionIsNotRepeated`, `TestDigitFromALostFixedAddressIsRepeatedAsTheSameTransaction` and `TestAnHeirIsGivenTheResponseToARecentDigit`.

**Cost.** One more write for a digit that had to wait behind another request. A digit that never left on a connection comes 1 s and twice the outage late, and the takeover's re-INVITE waits for it.

**What remains.** The digit in flight is dropped if its connection dies with the server, or once it is older than the end's or the cluster's memory of it: 16 s on UDP, and 4 s on a connection. With a dead connection, "delivered, and the response lost" and "never sent" leave the same state on every surviving machine, and SIP has no question that tells them apart. The same holds once the end has forgotten the transaction. The 4 s could be longer, but a digit that comes 10 s late answers another prompt. Its sender [is told so](digit-confirmed-and-dropped.md).

Asking with a lower CSeq, which an end that had the digit must refuse, was rejected. It sends requests out of order, and many ends do not check.
