# In a long stall of the ledger, ends hang up saved calls

**Open, for a session timer of 90 s.** The rest is fixed.

**Found by** a model that ran whole clusters under faults, and had written none of the code. It lost about 200 of 6,648 calls in a stall of 65 s.

**How it shows.** The script has 1,000 calls that hold, refresh and send digits, and keeps the ledger from committing for 65 s.

| Build | Lost to a request's time-out | Lost to a session timer |
|---|---|---|
| Before | 87 | 6 |
| Waiting requests refused, and 100 Trying for a re-INVITE that is being saved | 91 | 11 |
| That re-INVITE's step undone and refused too | 0 | 15 |

**Cause.** A hold is confirmed only once it is saved, and a call takes no message meanwhile. An end whose request has no final response for 32 s hangs up.

**Fix.** A request that has waited for 26 s is refused without the store: a re-INVITE with 491, so that its sender tries again by itself, and any other with 500.
If its step has been taken and only the save is missing, the call goes back to a copy from before that step. None of the step's messages leave, and the call is saved again as soon as the first write is done.

**Wrong guess.** RFC 3261 stops a client's timer at a provisional response, so 100 Trying seemed enough. The lab's phones give up a re-INVITE after 32 s all the same, as real ones do.

**Cost.** Each re-INVITE or UPDATE from an end encodes its call once more. If the server is lost between the two writes, its heir has a hold that the end was refused, until the end's next try.
A digit that is refused in this way may still be played once the ledger is back.

**What is left.** A call that waits for a save sends no session refresh. With RFC 4028's shortest interval of 90 s, and the cluster as the refresher, the end gives up 15 s after the refresh was due.
The lab gives a tenth of its ends such a timer. With the usual 1,800 s the stall would have to last a quarter of an hour.
A re-INVITE cannot refresh while the end's own is pending. An UPDATE could, but the lab's ends refuse that method, as baresip does, so it was not built.

**Tests.** `TestHoldsInALongStallOfTheLedgerCostNoCall` for the fix, and the script for what is left.
