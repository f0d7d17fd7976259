# A call was billed short when its owner was lost just after it had sent BYE

**Found by** the audit, with seed 316, run by a model that had not written the billing.

**How it showed.** A held call of 4.0 s was billed 2.2 s. Its owner lost power 0.1 s after the caller's BYE.

**Cause.** The holding phone had accepted the owner's BYE, and so gave the heir's a 481. It was local to the heir and counted as in touch, for which a 481 means that it left unseen. So it was billed to its last request, which can be 30 s back.

**Fix.** A takeover is a fault for every end whose bill is open, local or not. The end is then presumed to have been there until the owner was lost.

**Test.** `TestSilentLocalPhoneWhoseOwnerIsLostAsItIsClearedIsBilledInFull`.

**Cost.** None.
