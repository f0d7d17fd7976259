# A carrier's second try got 481

**Found by** a model that tested the call features and had written none of it.

**How it showed.** A call rang on a server that was lost, and got 503. The carrier tried the next address, and got 481, after which it tries no other route.

**Cause.** An INVITE of a call that was over got the answer for any request in an unknown dialog.

**Fix.** It gets 503.

**Test.** `TestInviteOfACallThatIsOverGets503`. The script is `test/repro/calls-carriers-retry-gets-481`.

**Cost.** None.

**What was left.** [The second try did not ring](calls-carriers-second-try-does-not-ring.md).
