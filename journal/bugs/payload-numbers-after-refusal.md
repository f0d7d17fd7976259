# The keypad or iLBC was lost one way, when the ends gave it different numbers after a refusal

**Found by** a model that fixed the offers and answers, from a lead of `test/repro/history/offers.py`.

**How it showed.** One end gave a dynamic codec a new number, and the other went on sending the old one.

**Cause.** Audio passes unchanged, so the peer is asked to send the new number. If it refused, nothing more was tried. And a peer that had refused any earlier offer was not asked at all, if the new number came in an answer.

**Fix.** A new number in an answer has the peer asked again. If the peer refuses, the end itself is offered the old number, once.

**Test.** `TestPayloadNumbersAreMatchedAfterARefusal` and `TestEndsThatCannotAgreeOnANumberAreNotAskedWithoutEnd`.

**Cost.** One more re-INVITE in such a call.

**What remains.** Two ends that both hold to different numbers, one of which refuses a re-INVITE that only renumbers, break RFC 3264 §6.1 between them. That codec then passes one way.
