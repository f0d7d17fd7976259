# Leads about calls

| Lead | What was tried | Outcome |
|---|---|---|
| A sole emergency host that sends only 100 is given up, and one that rang and died is not. | Tests on the virtual clock. | [Two bugs](bugs/emergency-host-judged-by-time.md), fixed. |
| A 424 for a location by reference fails the call. | The same. | [A bug](bugs/emergency-location-refused.md), fixed. |
| A failed transfer to 911 lifts the limits. | The same. | [A bug](bugs/emergency-transfer-lifts-limits.md), fixed. |
| HEP repeats messages after a takeover. | Read the replay, then a test. | The repeat is needed, but [its time was wrong](bugs/trace-misdates-replays.md). Fixed. |
| The keypad or iLBC is lost after a refused change of codec. | 160 s of `offers.py` found nothing. Two cases were then read in the code, and tested. | [A bug](bugs/payload-numbers-after-refusal.md), fixed. |
| The manual gives a transferor 2 s to be rung back, and the code 550 ms. | Read both. | The manual was wrong for a phone that confirms the NOTIFY, and now gives both times. |
| A request precedes a trunk's first accepted REGISTER. | Read the trunk's code. | No bug. A new owner [probes at once](bugs/calls-dead-host-up-after-move.md), and the OPTIONS comes between the challenge and its answer. A 403 to it counts as health. |
| A TLS phone that answered in an outage and reconnected gets no ACK. | Two runs on real nodes, with an outage of 8 s. | The ACK came in both. |
| A re-INVITE that gets 404, 408, 502 or 504 is repeated without end. | A test. | [A bug](bugs/calls-reinvite-repeated-without-end.md), fixed. |
| A nested multipart gets 415, and `m=video 0` 400. `;LR` is taken for strict routing. | Tests. | Bugs, fixed: [the first](bugs/field-body-without-sdp-refused.md) and [the second](bugs/declined-stream-without-format.md). The dialog's tests have the third. |
| A 180 or 199 from another fork silences early media. | A test. | [A bug](bugs/fork-silences-early-media.md), fixed. |
| Ringing calls get 503 when their trunk's fixed address dies. | A script. | [A bug](bugs/trunks-fixed-ringing-call-not-rung-anew.md), fixed. |
| `Geolocation` is not masked, and hold music is the wrong tenant's. | Tests. | Bugs, fixed: [the first](bugs/api-trace-shows-geolocation.md) and [the second](bugs/wrong-tenants-music.md). |
| Four tests of trunks, and one of brackets in URIs, had never been seen to fail. | Undid each fix. | All five failed. |
| A74: audio that is 1 s old as a cut ends. | On real nodes, left a server's ARP request unanswered for 0.6 s. | It repeats: 52 packets came together after 1.03 s, and one with `unres_qlen_bytes` at 0. The relay sent each on time, and the kernel held them for ARP, as any router does. The gate comes after that queue, so none leaves past the lease. It is [an open bug](bugs/audio-waits-for-arp.md). |
| A76: a new INVITE gets 481 after a takeover. | Read every place that gives 481. The run itself is not kept. | The last release gave it to a copy of an INVITE whose call was over. That [now gets 503](bugs/calls-carriers-retry-gets-481.md). No other 481 can answer a first INVITE, but for one with `Replaces` or a callback's. |
| A caller behind NAT that cancelled and answered 491 left a carrier's leg up for 70 s. | Read the two such calls in the run's history, then tests. | [A bug](bugs/caller-behind-nat-misses-its-200.md), fixed. |
| A run with fixed addresses had silences of up to 8 s. | Listed all 22 over 5 s, with their ends' addresses. | No new bug. In each, one end was a phone behind NAT with a single flow, on the address that died. Its audio came back only after that address had, which is what [the manual says](../docs/addresses.md#which-phones-each-mode-protects) of such phones. |
| An end with five SSRCs heard nothing for 0.5 s in a fixed drain. | Read the way of a grant, then six drains in the lab with SRTP on every phone. | Two bugs, fixed: [the first](bugs/srtp-ask-waits-for-sweep.md) and [the second](bugs/srtp-new-ssrc-when-peer-moves.md). The lab also showed [a third](bugs/ringing-caller-left-on-dead-fixed-address.md). |
| A fixed drain ignores `reinvites_per_s`. | Read the manual and the specification, then a test. | [A bug](bugs/fixed-drain-ignores-carriers-rate.md), fixed. |
| A phone with two flows answers over one that has been cut in silence, and the call rings on. | `TestPhoneThatAnswersOverASilentFlowIsClearedOverItsSecond`. | It does ring on. A phone sends its answer only the way that the INVITE came (RFC 3261 §18.2.2), so no server gets it. When the call ends, the phone is cleared over its second flow, and nothing is billed. |
| An emergency INVITE that is lost as fragments is not tried in a smaller form. | A test. | [An open bug](bugs/emergency-invite-lost-as-fragments.md). |
| A fixed drain loses the 200 of a ringing transfer target. | 42 blind transfers in the simulation, with the target's, the owner's or the transferor's server drained, and an answer after 0 to 19 s. | Each was made if the answer came while the address stayed, which was 6 s. After that the target is cancelled and rung anew, as [P2](../docs/promises.md#p2-a-drain-leaves-a-gap-under-200-ms) allows. |
| An heir sends a needless CANCEL and BYE. | Read `TakeOver` and `clearUnanswered`. | No bug. It cannot know what became of an INVITE since the last save, and a 200 may have died with the owner. [The manual](../docs/reference/calls.md#where-stayline-bends-the-rfcs) says so. |
| Lamps are wrong after a restart of the whole cluster. | 1,500 seeds of the office's stories, each with a power cut of 1 to 37 s. | No lamp was wrong. They showed two other bugs, both fixed: [the first](bugs/desk-untold-after-outage.md) and [the second](bugs/doubled-bye-billed-through-outage.md). |
| New calls get 503 after a restart of the whole cluster. | On real nodes, 60 inbound calls in the 25 s after three servers had their power back. | Each rang. |
