# The leads on queues, menus, browsers and fax

| Fault | What was run | Result |
|---|---|---|
| A caller whom every agent refuses stalls its line. | Tests of the dispatcher and the call | [Fixed](bugs/queue-refused-caller-stalls-line.md) for 433 and for codecs, and [for 486, 603 and no answer](bugs/queue-declined-caller-stalls-line.md). |
| A caller with only G.729 is cleared at its turn. | Tests of the call | [Fixed](bugs/queue-g729-caller-cleared-at-its-turn.md). |
| An agent is offered its own call-back. | A test and its script | [Fixed](bugs/centre-agent-offered-own-callback.md). |
| A call-back dials a caller who is still on the line. | A test and its script | [Fixed](bugs/centre-callback-dials-caller-still-on-line.md). |
| A withdrawn transfer gives a false `agent.finished`. | A test of the call | [Fixed](bugs/centre-withdrawn-transfer-finishes-agent.md). |
| An agent is `busy` 5 s after its last call, after outages. | A call whose agent heard nothing for 9 s from the caller's BYE | The agent was busy for 11 s and free at 12 s. It stays busy until it has answered our BYE, whose copies are up to 4 s apart, so that no offer overtakes that. This would explain the sighting, whose run was not repeated. |
| A `Last-Event-ID` beyond the log's end skips events. | Read | Fixed already: `Follower.Resume` gives a `gap`, and `TestAPositionInAnotherLogGivesAGap` covers such positions. |
| Another tenant's parking or menu makes the far end anonymous. | `TestACallerStillKnowsTheFarEndAfterItsParkingOrMenu`, which is new | It does not reproduce. |
| Chromium with `max-bundle` and video first refuses our answer. | A script with Chromium | [Fixed](bugs/browser-video-first-refuses-answer.md). |
| G.711 under a dynamic number gets 488 from a browser. | The same script | [Fixed](bugs/browser-refuses-dynamic-g711.md). Hold music and recordings had the same fault, which is [fixed](bugs/centre-dynamic-g711-unrecorded.md) too. |
| An outage makes all sleeping mobiles expire at once. | `TestMobileWaitsForItsTurnAtTheWebhookAfterAnOutageToo`, which is new | Fixed already, with [the crash's case](bugs/push-crash-expires-sleeping-mobiles.md). |
| Offers of T.38 that cross answer each other. | A test of the call | [Fixed](bugs/fax-crossing-offers-answer-each-other.md). |
| Audio from a newer temporary IPv6 address is not heard. | A test of the latch | [Fixed](bugs/ipv6-temporary-address-is-unheard.md). |
| Audio comes back from a fax in the second m= line. | A test of the session | [Fixed](bugs/fax-audio-returns-in-second-line.md). |
| T.38 from a NAT's new port is dropped. | A test of the latch | [Fixed](bugs/fax-from-new-nat-port-dropped.md). |
| An idle browser gets OPTIONS every second. | A rest of 20 s between the probes | Not changed. At least six tests failed, and servers no longer noticed in time that they were cut off. The manual states the rate, and a server probes only eight idle phones. |
| Chromium's long key counts twice across a takeover. | A test of the keypad | [Fixed](bugs/browser-long-key-counts-twice-after-takeover.md). |
| A drain makes callers enter their PINs again. | Tests and a script | [Fixed](bugs/office-drain-spoils-sound-entry.md). |
| A slow disk cuts an entry by INFO short. | See its page | [Fixed](bugs/keys-info-cut-short-by-slow-save.md). |
| Keys by INFO whose CSeq rises by two are asked for again. | See its page | [Fixed](bugs/keys-info-counted-in-twos.md). |
| A visit to a mailbox outlives its PIN. | See its page | [Fixed](bugs/voicemail-visit-outlives-its-pin.md). |
| `*97#` gets 404. | See its page | [Fixed](bugs/voicemail-code-with-pound-sign.md). |
| A parked call cannot be taken out after many ring-backs. | See its page | [Fixed](bugs/parked-call-spends-its-legs.md). |
| A call that waits for a sleeping mobile cannot be picked up. | See its page | [Fixed](bugs/mobile-waking-cannot-be-picked-up.md). |
| An attended transfer drops its target's supervisor. | See its page | [Fixed](bugs/supervisor-dropped-by-attended-transfer.md). |
| A transfer misses a codec that could be converted. | See its page | [Fixed](bugs/codec-transfer-misses-convertible-codec.md). |
| A fax waits 25 s for a refusal of T.38. | See its page | [Fixed](bugs/fax-waits-for-repeated-refusals.md). |
| A `#` just after the beep is thrown away. | Read | Left. It is lost only if it comes in the same report as the beep's end. Keeping it could let a caller's "##" cut a message short. |
| A mailbox that does not exist never says that it is locked. | Read | Left. Calling its extension tells the same, and counting guesses for it would let a stranger fill the store. |
| A message lacks speech after a stall of the caller's link. | Its script | [Fixed](bugs/voicemail-stalled-link-loses-speech.md). |
| Empty keep-alives make a room's recordings list silence as lost. | Its script | [Fixed](bugs/centre-keep-alive-listed-as-lost-speech.md). |
| During a whisper, a converted call's recording lacks the other party. | Its script | [Fixed](bugs/centre-whisper-drops-converted-party.md). |
| A room's recordings list the loss of an unrecorded party. | Its script | [Fixed](bugs/centre-excluded-partys-loss-listed.md). |

## Older limits that were only read again

| Limit | Why it stays |
|---|---|
| A forced history and the old one both go on behind a cut. | They never meet, so neither can know. It is [the open bug of a force](bugs/store-four-of-five-serve-behind-force.md). |
| A transfer fails if an outage of 32 s begins before its confirmation is saved. | [The proof](bugs/late-transfer-of-a-lenient-phone.md) that one of two errors must happen stands. |
| SIP and audio are in clear text by default. | Demanding TLS and SRTP would shut out every phone that is set up without them. |
| Signed calls have no revocation lists or `div` tokens. | Both would be new features, and the manual says that they are absent. |
