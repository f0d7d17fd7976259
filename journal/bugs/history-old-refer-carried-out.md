# A transfer was made 40 s after its phone had asked for it

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A REFER lay in a frozen node's socket for 40 s, and then rang the target.

**Cause.** It was dated when it was read, as in [the INVITEs' entry](history-old-invite-rings.md). The right date would not have been enough: the router dropped the first copy as too old, and the last copy is 31.5 s younger.

**Fix.** The router drops nothing for its age. The call refuses a request that is 32 s old with 500, and keeps that answer for its later copies.

**Test.** `TestNoCopyOfARequestThatWasGivenUpIsCarriedOut`. The script is `test/repro/history-old-refer-carried-out`.

**Cost.** One write for each such request.

**Later.** A REFER was also carried out late when the store stalled for 33 s and the leases held: it was accepted at once, and its 202 waited for the save. The call now fails a transfer whose 202 left 32 s after the REFER came, before anybody is rung for it. A margin of 0.5 s failed three harsh seeds, whose phones had the 202 in time. The test is `TestReferThatIsSavedAfterItsSenderGaveUpRingsNobody`.
