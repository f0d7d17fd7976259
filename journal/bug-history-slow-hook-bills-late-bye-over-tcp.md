# A phone on TCP that hangs up just after a slow hook is billed until its BYE gets through

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With a hook of 1.9 s, a talking phone hung up just after its audio came back, and was billed 1.3 s too long. It does not show in every run. The last release does the same.

**Cause.** The phone's 200 to the takeover's re-INVITE is lost while the hook runs, and its BYE waits behind that for TCP's next copy. The bill runs until it arrives. Probably [the account of a slow hook](bug-history-slow-hook-bills-late-bye.md) is not used for an end whose audio has come since. That was read, and not traced.

It is open.

**Test.** `test/repro/history-slow-hook-bills-late-bye-over-tcp`.
