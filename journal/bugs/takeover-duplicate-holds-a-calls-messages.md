# On slow disks, an INVITE got a second, different final response after a takeover

**Found by** models that recorded requests under slow disks and a kill.

**How it showed.** Writes took 0.6 to 0.8 s, and a call's owner was killed between its first save and its first message.

- Three callers that had had 200 got 503 for the same INVITE as their calls ended, 4 to 19 s later.
- One caller got 503 after the 4 s of patience. The heir then rang the callee, and gave the refused caller 200.

**Cause.** A copy or replay of the INVITE begins the call anew, and only that duplicate's write finds out that the call is stored. The duplicate takes the call's messages meanwhile, which on slow disks is for seconds. The causes were read from the traces and the code, and then shown by the tests.

- If the same server claimed the call meanwhile, the dropped duplicate's messages went into a look-up. That waits while the store names this server, for a claim that had already happened. So they waited until the call was gone, and were answered as strays. A CANCEL waited likewise.
- If another server claimed it, and the duplicate had been refused, the holder's word of that refusal went into the duplicate's queue. It reached the heir too late to end the call.

**Wrong guesses.** That the replay reached the call after its leg had gone, and that a copy was refused for its age with no look-up.

**Fix.** A dropped call's messages go straight to the call that the server now runs under that id. Word of a refusal passes a call that is not admitted (`server/owner/inbox.go`).

**Tests.** `TestWhatADuplicateTookReachesTheCallThatWasClaimedMeanwhile` and `TestAnHeirLearnsOfARefusalWhileTheDuplicatesWriteWaits`. One rerun of each recorded load, with four kills in all, had no second final response. Their faults are drawn anew, so that alone proves little.

**What is left.** The duplicate still refuses after 4 s without the store's answer, since a refusal in an outage must be prompt. So the refused caller can get 100 and 180, and the callee rings until the heir has saved the call's end, as in [the earlier bug](history-503-and-rings.md).
