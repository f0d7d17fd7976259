# A digit in doubt held up a takeover's re-INVITE

**Found by** a model that tested the fixes to connections and takeover and had written none of them.

**How it showed.** A server was lost in an outage of 2.5 s, with a digit for a TCP phone that it had saved and not sent. The phone got that digit 8.5 s after the audio was back, with the lost owner's CSeq. The re-INVITE and the next digit waited behind it. In a run with three faults, the digit left 32 s after the first claim, and 9 s after its sender had been given 500.

**Cause.** The heir sends a copy only when the response to the first can no longer come. It could not tell when TCP's back-off was over, and so waited for the longest one possible, up to 9 s. A digit whose sender was refused was withdrawn only if it had no CSeq yet.

**Fix.** The heir sends OPTIONS on the same connection, outside the dialog. Its response comes behind any response to the digit, so the copy follows 1.2 s later. An end that ignores OPTIONS still has the long wait. No copy of a digit leaves once its sender has been refused.

The copy keeps its CSeq, on purpose. It is the present owner's retransmission, it comes before every request of the new epoch, and only that number lets a slow end know it for a copy.

**What failed.** Sending the re-INVITE first and the digit under a new CSeq was thought through and not built: an end that is still working on the digit would play it twice. A wait of 0.75 s failed `TestDigitThatMayHaveArrivedOnAConnectionIsNotRepeated`, in which the replay takes 1 s.

**Test.** `TestDigitInDoubtHoldsUpATakeoverOnlyUntilItsConnectionAnswers` and `TestDigitIsNotSentOnceItsSenderHasBeenRefused`. `TestDigitInDoubtIsNotRepeatedWhileItsConnectionIsStalled` guards the other side.
In `test/repro/calls-digit-in-doubt-holds-up-takeover` the re-INVITE now comes 1.3 s after the audio, where it took 8.8 s.

**Cost.** One OPTIONS for each fault that strikes while a digit is in flight on a connection. That end's re-INVITE is still 0.3 s later than the second that other ends wait at most. No format changes.
