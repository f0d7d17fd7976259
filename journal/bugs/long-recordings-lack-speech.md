# The lab said that recordings lacked 2.3 s, 4.4 s and 96 s of speech

**Fixed**, in the judge and in the product. The first runs' logs were not kept, so each of their figures is matched to a cause by its form.

**How it was traced.** Copies of `long-recordings` ran on four cores with 50 to 170 calls and many more holds, parked calls, supervisors and faults. Each hole that the judge named was compared with the ends' own packet counts, and with the bytes of the file. There were three causes. In none was speech missing that the other party had heard.

| What the judge said | Cause | Evidence | Fix |
|---|---|---|---|
| An outbound call lacks seconds of one party, with no fault near | The carrier had sent early media, and was suppressing silence at the answer. The judge took its packets to begin at the answer, and so counted the early ones as missing. The file agreed, since it listed that silence as `lost`. | One run had 4,365, 3,800, 3,548 and 3,440 ms. In the first, the carrier had sent 282 packets in 5.6 s of early media, and the file began with its 283rd. The caller heard no gap. | The lab logs what an end had sent at its answer. The recorder begins with each sender's last packet, and so knows that none is missing. |
| A recording lacks the party who took the call from parking, and does not say so | A hold cut a packet after its first sample, which was loud enough to pass for a supervised party's mark. If the call was supervised later, the time between that and the real marks counted as a hole, though it was full of the party's stamps. | 2 of 529 files had such a mark, each the byte 0x9e just before a hold or pause. One that was added to a kept run gave the same message for a retrieved call. | A mark must have three quarters of its loudness, where it needed half. |
| A recording lacks both parties for 1 to 3 s after an answer, a retrieval or a hold | The recording was dated by the step that connected them, and they could hear each other only after its save. The file listed that wait as `lost`. | A save of 3.6 s on overloaded cores gave 3,100 ms, and one of 1.5 s gave 1,480 ms. On quiet cores, 40 ms from the other site, files began with 120 ms or more of `lost`. | The hold lasts until the save, and the file leaves out the wait at its start. |

**Wrong guesses.** A mixer's silence, silence presumed after comfort noise and a payload type that the track does not know could each hide 96 s. None of them occurred.

**Reruns.** The copy that had shown the first cause passed with 444 recordings and four losses of a site. It had 50 calls in place of 70, and three times the share of ends that suppress silence.
The unchanged scenario then passed in its one run, at e56eb651 on a quiet machine of 32 cores. Its 2,002 recordings lacked 524 ms at worst, and none was wrong.

**What remains.** The judge expects a file of a call that was paused before its parties talked and then held to its end. There is rightly none. One of 587 recorded calls did that, in a copy with five times the holds and four times the pauses.

**Test.** `TestARecordingNeedsNoStampThatWasNeverSent`, `TestAStampThatAHoldCutsShortIsNoMark`, `TestARecordingBeginsWhenASlowSaveLetsItsPartiesHearEachOther` and `TestAHoldLastsUntilItsEndIsSaved` failed without their fixes. `TestARecordingThatBeginsInASilenceListsOnlyWhatWasLost` covers the recorder's start.
