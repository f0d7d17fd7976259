# Known faults of single calls, and what came of each

"Read" means that no code was tried.

## Emergency calls

| Fault | What was run | Result |
|---|---|---|
| Limits refuse or drop the call. | A test at each of [those listed](emergency-limits.md) | [Seven fixed](bugs/calls-emergency-call-meets-limits.md), among them the second service behind a group. The list says which stay. |
| It got 408 after all nodes were killed. | [A script](../test/repro/calls-ringing-call-dropped-after-long-outage) kills all nodes for 33 s, and dials 911 10 s before they start. | It rang 5.5 s after their start, at its next copy, with and without these fixes. [A lost challenge](bugs/history-emergency-call-stays-silent-after-outage.md) fits the 408, and was fixed before. |
| It is cancelled after an outage of 28 s. | That script, and tests | [Fixed](bugs/calls-ringing-call-dropped-after-long-outage.md). |
| It fails while the store cannot write. | Read | No fix is possible. [The argument](bugs/emergency-call-needs-the-store.md) holds for a server with a lease too: the lease does not tell it whether another has admitted the INVITE, and no record would outlive its disk. |
| It can be transferred while a speed dial rings. | `TestNobodyTakesACallAwayFromAServiceThatRings` | Fixed before. |
| It got 503 with ports to spare. | The simulation, with slow links | [Fixed](bugs/calls-slow-holder-gives-no-port.md). |
| The question of `*82911` never ends for a browser without keys. | `TestABrowserWithoutKeysReachesTheServiceByAPickupsDigits` | It does not happen: the question has a timer of its own. |
| A queue's agent leads to a panic group. | A test | [Fixed](bugs/calls-emergency-call-meets-limits.md). |

## Browsers

| Fault | What was run | Result |
|---|---|---|
| Stock JsSIP loses a crossed hold. | Chromium and Firefox | [Fixed](bugs/stock-jssip-loses-crossed-hold.md). |
| The page's phone once heard no music. | Its test, with refusals planted | [The likely cause is fixed](bugs/page-phone-does-not-repeat-hold.md). |
| An offer reuses the number of `red`. | Chromium, but not Firefox or Safari | [Fixed](bugs/browser-offer-rebinds-red.md). |
| A handshake took 2.9 s when its address moved just after the answer. | Read | Not fixed. `takeDTLS` drops a source that is neither checked nor saved, so a new holder waits for the next check. Taking DTLS from the signalling's address would end the wait, but anybody behind the same NAT could then spoil a handshake, since the first ClientHello is final. |
| `close_notify` is ignored, and repeated flights keep their numbers. | New tests, and a script with Chromium | [Fixed](bugs/browser-closed-tab-keeps-its-peer-waiting.md). |

## Other calls

| Fault | What was run | Result |
|---|---|---|
| A ringing call gets 503 after a takeover of 28 s. | The script above, and tests | [Fixed](bugs/calls-ringing-call-dropped-after-long-outage.md). |
| It gets 503 if it has rung nobody 3 s after its admission. | Read | No fix is possible. A server whose first save is late must refuse without the store, so the heir reads the same bytes whether or not the caller had 503. Asking does not tell either, since some phones accept OPTIONS whatever the dialog. |
| An endless loop stops several servers. | Planted loops | [Fixed for the loops that calls have](bugs/calls-endless-loop-stops-heirs.md), but not for recursion or the owner's own code. |
| A carrier's call fell silent when a server died 1.8 s after an attended transfer. | 180 stories in the simulation: each of three nodes crashed at every 50 ms of the 3 s after such a transfer. Also the audit below, in which 318 calls with such transfers met a fault. | It did not happen. |
| An end was heard for 2.2 s after its hold. | `audit run --seed 503 --fixed --length 5m`, which had a blocked port | No audio followed any hold or transfer. The run failed on two other things, which were not traced: 96 gaps of up to 0.7 s in a surge, on three cores that also ran builds, and a needless doubt in one carrier's bill after a long outage. |
| A resume without SDP stayed on hold for 5.02 s after a crash under overload. | Nothing beyond that audit's surge with a loss, whose longest silence was 869 ms | Not explained. |
| A session was not two-way in an outage of the store. | `outage-at-peak --seed 630056` did not show it. `TestACalleeWhoseAnswerAnOutageHoldsUpHasItSoonAfterwards` builds a state that fits. | In a call without an offer, the callee's answer is in our ACK, which no server may send in an outage. It comes within 5 s of the end, but the lab allows 10 s in all. That this was the lab's case is not proved. |
| An end got a probe's re-INVITE and a takeover's in a surge. | The audit above, which had no such finding. Seed 811 was not run again. | Not fixed. A probe is not saved, so an heir cannot know of it, and its own re-INVITE asks about the time since. |
| A carrier's second try after a 503 does not ring. | A new test and a script | [Fixed](bugs/calls-carriers-second-try-does-not-ring.md) where a lost server caused the 503. |
| A phone rings for a caller that was refused or has given up. | Read | Not fixed. A refusal must work without the store, so it dies with its server. Bytes that a sender's kernel has held back are the same as fresh ones. |
| A slow reader loses its queued messages in a drain, and a key by INFO gets 500 in a blip. | Nothing | Not reached. |
| Five gaps against the RFCs | A new test for each | [Four are fixed](bugs/sip-gaps-against-the-rfcs.md). [The fifth is open](bugs/transfer-rebinds-payload-number.md) after an attempt that failed. |
| An emergency call without an offer had no audio either way for 5.4 s after its answer, with syncs of 2.5 s and a drain. | The ends' logs and the code were read. Nothing was run. | Traced, and not fixed. The call used SRTP, so the caller's key came only in its ACK. An anchor gets a key after the save that holds it, and the call's two saves before had taken 5.2 s each. Without SRTP, audio passes ahead of the ACK (`AwaitsAnswer`). The drain was of another server, and the call kept its owner. A fix would have to give an anchor a key that is not yet stored. |
