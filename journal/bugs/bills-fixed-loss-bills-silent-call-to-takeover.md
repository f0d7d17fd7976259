# A silent call that outlived its fixed address was billed only up to the takeover

**Found by** a model that tested bills and had written none of the code.

**How it showed.** The call ended normally 40 s later, and was 40 s short.

**Cause.** The phone's 200 to our BYE was dropped as needless, since it had just accepted OPTIONS. That echo then failed its test, because the phone keeps dialogs that have just ended.

**Fix.** The 200 to our BYE is kept until the tests are over, and counts if it is then needed. The script's call is billed 44.7 s for 44.7 s.

**Test.** `TestOurByesAnswerCountsOnceALaterEchoHasFailedItsTest` in `internal/call/liveness`.
