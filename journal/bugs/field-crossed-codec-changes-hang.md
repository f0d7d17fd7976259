# Two changes of codec that crossed never got a response

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it.

**How it showed.** Both ends re-INVITEd to PCMU at once, and each got only 100 Trying.

**Cause.** Each re-INVITE waited, without a limit, for the other end to be asked. No end is asked while its own re-INVITE is pending.

**Fix.** If the two offers share a codec, both are answered with it. Otherwise one gets 491, which frees its end to be asked. Any re-INVITE that still waits after 25 s gets 488.

**Test.** `TestCrossedChangesOfCodecAreBothAnswered` and `TestChangeOfCodecThatThePeerPutsOffIsRefusedInTime`. The script is `test/repro/field-crossed-codec-changes-hang`.

**Cost.** None.
