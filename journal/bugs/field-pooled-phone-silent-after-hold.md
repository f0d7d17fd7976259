# A pooled phone was silent after a hold

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** Its first stream left by the address of its SIP, and the one after a long hold by the pool's next. No audio passed either way, and the call was billed.

**Cause.** An unnamed source could follow a named one only with the same SSRC.

**Fix.** If the named source has been silent since the phone resumed, a steady stream that begins within 3 s in the signalling's /22 takes the latch after the usual 400 ms. The named source wins it back with one packet.

**Test.** `TestAPhoneIsFollowedIntoItsPoolOnlyJustAfterAHold`. The script is `test/repro/field-pooled-phone-silent-after-hold`.
