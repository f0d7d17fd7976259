# A panic group let a phone make a plain call that it must encrypt

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** A phone with `require_encryption` dialled a group of 911 and a colleague without SRTP. The colleague answered, and transferred it to an outside number.

**Cause.** [An earlier fix](calls-panic-button-cancelled-in-queue.md) lets such a call in. It became an emergency call, which cannot be transferred, only if the service answered.

**Fix.** A call that was let in without its encryption cannot be transferred, whoever answers. Its limits stay.

**Test.** `TestCallThatWasSparedItsEncryptionIsNotTransferred`, and `test/repro/calls-panic-group-lifts-encryption`.

**Cost.** A stored call has one more optional field.
