# A carrier's try of another number got 481

**Found by** a model that tested the behaviour of real phones and carriers and had written none of the code.

**How it showed.** A proxy got 486 for one number, and tried another with the same Call-ID, From tag and CSeq. That got 481 and rang nobody.

**Cause.** A call's id was a hash of only those three, so the second INVITE was taken for a copy of a call that had ended.

**Fix.** The hash also covers the user in the Request-URI, which a CANCEL repeats. The branch stays out, so a true copy by another path is still one call. A CANCEL that finds no call is tried under the id that the last release would have given.

**Test.** `TestProxysTryOfAnotherNumberIsAnotherCall`. The script is `test/repro/field-carriers-next-number-gets-481`.

**Cost.** In a rolling upgrade the two releases give an INVITE different ids. If its address passes between them while the INVITE has had no response, the copy can ring the callee a second time. A CANCEL at an old server does not find a new server's call. A CANCEL whose Request-URI has another user than its INVITE's, against RFC 3261 §9.1, gets 481.
