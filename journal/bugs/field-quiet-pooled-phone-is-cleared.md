# A pooled phone that began by listening was cleared

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** It sent comfort noise every 2 s, heard nothing, and got BYE after 5 s.

**Cause.** An unnamed source first waited 400 ms, and only then began the five packets that it needed.

**Fix.** From the signalling's /22, two packets in sequence that span the 400 ms are enough.

**Test.** `TestAPooledPhoneIsFoundByItsComfortNoise`. The script is `test/repro/field-quiet-pooled-phone-is-cleared`.
