# A new description in the 200 after an early UPDATE was half taken

**Found by** a model that checked a record of calls against the promises and had written none of the code.

**How it showed.** A carrier moved to a ringback server by an UPDATE that was `sendonly` or had another codec, and named its gateway in the 200. The call had audio one way or none.

**Cause.** The fix for a repeated answer read every description after an UPDATE against what that had agreed.

**Fix.** One that cannot be such an answer is read against the INVITE's offer, and a re-INVITE then confirms the session.

**Test.** `TestNewDescriptionAfterAnEarlyUpdateMayAnswerTheInvite`. The script is `test/repro/field-answer-after-update-half-taken`.

**Cost.** One re-INVITE in such a call.
