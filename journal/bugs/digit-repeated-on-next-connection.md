# A digit whose connection failed was sent again on the next one

**Found by** reading the call's side of a tester's find in the transport.

**How it showed.** An end had a digit, its connection failed before its 200 came, and it was sent the digit again on its next connection or its second flow.

**Cause.** Only an heir treated the digit in flight as in doubt. The owner that had sent it repeated it like any other request.

**Fix.** After any fault a digit is repeated only on the connection that it was first given to. Otherwise its sender [gets 500](digit-confirmed-and-dropped.md).

**Test.** `TestDigitWhoseConnectionFailsIsNotRepeatedOnTheNext`.

**Cost.** A digit that was given to a connection which was dead already is refused too, where it used to arrive on the next. One that no connection took [still does](trunks-digit-lost-after-idle-close.md).
