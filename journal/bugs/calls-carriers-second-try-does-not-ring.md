# A carrier's second try after a lost server's 503 did not ring

**Fixed.**

**Who found it.** The model that [changed its answer from 481 to 503](calls-carriers-retry-gets-481.md).

**How it showed.** A call rang at a fixed address whose server was lost, and got 503. The carrier tried the next address (RFC 3263 §4.3), and got 503 again.

**Cause.** A call's id leaves the branch out, so that a copy by another path is the same call. The second try so had the id of a call that was over.

**Fix.** A call that ends a carrier's INVITE with `server_lost` stays for 4 s, with that INVITE's branch. Its owner starts a new call for another branch from the same host. The new id follows from the old one and the branch, so any server finds it for a CANCEL or a copy once the first call is gone. It needs level 3.

**Rejected.** Putting the branch or our address in every id would ring twice for a carrier that fails over by a timeout while the first call rings on.

**Guessed wrongly.** At first a late copy of the second try still got 503, because the server that dates copies knew it only by the old id. The script found that.

**Test.** `TestACallThatALostServerRefusedTellsASecondTryFromACopy`. The script is `test/repro/calls-carriers-second-try-does-not-ring`.

**Cost.** Each try has its own record, with the same `sip_call_id`. A first INVITE or a CANCEL that finds no call costs another look-up. After a 503 for another cause, such as a slow store that all servers share, a second try still gets 503, and the carrier goes on to its next route.
