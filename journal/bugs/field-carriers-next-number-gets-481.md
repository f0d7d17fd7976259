# A carrier's try of another number got 481

**Found by** a model that tested the behaviour of real phones and carriers and had written none of the code.

**How it showed.** A proxy got 486 for one number, and tried another with the same Call-ID, From tag and CSeq. That got 481 and rang nobody.

**Cause.** A call's id was a hash of only those three, so the second INVITE was taken for a copy of a call that had ended.

**Fix.** If the Request-URI has another number than To, the hash covers that too. A CANCEL repeats both. The branch stays out, so a true copy by another path is still one call. Such a CANCEL that finds no call is tried under the id that the last release would have given.

**Test.** `TestProxysTryOfAnotherNumberIsAnotherCall`. The script is `test/repro/field-carriers-next-number-gets-481`.

**Cost.** In a rolling upgrade the two releases give different ids to such an INVITE, which includes a call that was forwarded to us from outside. If its address passes from a new server to an old one while it rings, its CANCEL gets 481, and it rings until its time is over.

**Guessed wrongly.** At first the hash always covered the number, and I took the mixed case for rare. But calls ring on through every drain. `bench/upgrade/run` then left two or three cancelled calls up after each roll-back. Every other call now has the id that it had before.

**What is left.** A second try that also rewrites To is still taken for a copy, and gets 503.
