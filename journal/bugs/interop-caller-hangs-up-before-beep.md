# A test's caller could hang up before the mailbox's beep

**Fixed.** The fault was the test's.

**Who found it.** CI, on a crowded machine.

**How it showed.** The office's test left a message, and the lamp stayed dark. During the greeting, the phones' server had found its ends silent and had been drained.

**Cause.** The test hung up 11 s after it told a phone to refuse the call, and the greeting takes 6.5 s. So any delay of 4 s left no message. That this is what happened in CI is an inference, since the run kept no trace.
The first guess was that the drain had lost the message. In four runs that cut the server from its ends during the greeting, it was drained in the same way, and each message lasted 4.4 s in place of 4.5 and lit the lamp.

**Fix.** The caller waits up to 8 s longer for the beep, and then speaks for 3 s.

**Test.** The refusing phone was stopped for 4.5 s. The old test then failed as in CI, and the new one passed.
