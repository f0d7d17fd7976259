# A 200 after an early UPDATE was only half taken

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** A carrier played ringback after an UPDATE that was `sendonly`, or had another codec, and named its gateway in the 200 OK. The answered call had audio one way, or none.

**Cause.** `Outgoing.takeAnswer` reads that description as an answer to our answer to the UPDATE, and not to the offer in the INVITE.

It is open.

**Test.** `test/repro/field-answer-after-update-half-taken`.
