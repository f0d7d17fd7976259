# A takeover forgets that the callee was busy

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** After a drain or a takeover, a caller whose callee is known to be busy waits three minutes in silence, and is then told that nobody answered. The script saw this: no final response 45 s after the 486. Left alone, the caller gets 480 after 170 s. It is the same if the server is killed.

**Cause.** the last chance is only in dialler.stalls, which is not stored (internal/call/stalls.go). The leg's Overdue is stored, so the heir's watchStalls starts no timer for it, and only the trunk's ring time of 180 s is left. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-last-chance-lost-in-takeover`, which is expected to fail.
