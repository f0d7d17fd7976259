# A call that was written off was billed nothing, and its ends got no BYE

**Fixed**, but for the BYE of a call of which no part can be read.

**Found by** a model that read the journal's exceptions. No real trigger is known.

**How it showed.** A stored call had a field of the wrong type, or panicked in each of three remedies. Its record billed 0 ms and had no legs, and its ends stayed in their dialogs.

**Cause.** The ownership record did not say since when the call was answered, and the stored value was given up whole.

**Fix.** From level 3 the ownership record has the time of the answer and the direction, so the call is billed until the cluster last ran it. Each leg that can still be decoded is listed and told, by itself, so that a panic costs only that leg.

**Cost.** An answered call's ownership record is about 20 bytes longer.

**What is left.** A value that cannot be unsealed, or is no CBOR, has no dialogs to send a BYE in. A copy of each dialog in the ownership record would add some hundred bytes to every save and to every takeover's list, and was not built.

**Tests.** `TestCallWithAnUnreadableFieldIsBilledAndItsEndsAreCleared` and `TestPlantedPanicInEveryRemedyStillBillsAndClearsTheCall`.
