# In a long stall of the ledger, ends hung up saved calls

**Found by** a model that ran whole clusters under faults, and had written none of the code. It lost about 200 of 6,648 calls in a stall of 65 s.

**How it shows.** The script has 1,000 calls that hold, refresh and send digits, and keeps the ledger from committing for 65 s.

| Build | Lost to a request's time-out | Lost to a session timer |
|---|---|---|
| Before | 87 | 6 |
| Waiting requests refused, and 100 Trying for a re-INVITE that is being saved | 91 | 11 |
| That re-INVITE's step undone and refused too | 0 | 15 |
| Sessions refreshed ahead of the save: three runs on two cores, of 784 to 1,004 calls | 0 | 0 |
| The same in two runs that lacked processor time, of 588 and 427 calls | 1 and 17 | 0 and 1 |

**Cause.** A hold is confirmed only once it is saved, and a call takes no message meanwhile. An end whose request has no final response for 32 s hangs up.

**Fix.** A request that has waited for 26 s is refused without the store: a re-INVITE with 491, so that its sender tries again by itself, and any other with 500.
If its step has been taken and only the save is missing, the call goes back to a copy from before that step. None of the step's messages leave, and the call is saved again as soon as the first write is done.

**Wrong guess.** RFC 3261 stops a client's timer at a provisional response, so 100 Trying seemed enough. The lab's phones give up a re-INVITE after 32 s all the same, as real ones do.

**Cost.** Each re-INVITE or UPDATE from an end encodes its call once more. If the server is lost between the two writes, its heir has a hold that the end was refused, until the end's next try.
A digit that is refused in this way may still be played once the ledger is back.

## Session timers

A call that waited for a save sent no session refresh, and answered none. With RFC 4028's shortest interval of 90 s, the end gave up 15 s after the refresh was due.

| Option | Outcome |
|---|---|
| Refresh by UPDATE, which may cross the end's own re-INVITE | The lab's ends refuse that method, as baresip does. |
| Demand a longer interval with 422 | It only moves the limit, and costs each such call a round trip. |
| Take the refresh's whole step ahead of the save | A step can change the session, or ask for a lookup, and nothing would carry that out. |
| Send the refresh ahead, and leave its answer for the ordinary step | Chosen. |

**Fix.** Once a step has waited for 2 s, and a session is within 10 s of lapsing, the end's waiting re-INVITE is refused, and the end gets one of ours with what it has accepted already (`call/leg/sustain.go`). That holds whichever side is the refresher.
Its 200 is acknowledged and restarts the timer, and nothing else changes before its step. The requests of the waiting step for that end are dropped, since their CSeq is now too low. They go again under a new one, but for a digit, which is refused.

**What failed.** The first form kept calls through 65 s, and lost them in 5 minutes. The copies of refused requests and of 200s had filled the call's 64 places for datagrams, so the next 200 was dropped. Messages that have been dealt with now leave the queue.

**Cost.** If the server dies between such a refresh and its ACK, an end on a fixed address or a connection may get no ACK. A call whose REFER is being saved, or that is being handed over, is not refreshed.

## When the stall ends

The run that lost 18 calls lost each of them 8 to 21 s after the stall, while it worked off its backlog. The simulation showed the same with saves of 8 s after a stall.

**Cause.** A call that is behind takes several steps to one save. Only the last step can be undone, so a re-INVITE that had waited for 20 s and then shared a slow save was neither answered nor refused. And a call that waited for its server's loop, and not for a save, was not looked at.

**Fix.** A step that takes a re-INVITE or an UPDATE is the last of its save, and can be undone even if it needs no save of its own. Any call with a message that has waited for 5 s is looked at.

**Cost.** A call that is behind makes one more save for each such request. Since then the script has lost none of 814 calls, with its endpoints up to 1.8 s late. One run on two cores had too few calls up to be judged.

**Tests.** `TestHoldsInALongStallOfTheLedgerCostNoCall`, `TestSessionsOutlastAnyStallOfTheLedger`, `TestRequestsThatWaitAsAStallEndsCostNoCall`, and the script.
