# A fixed drain leaves a gap for an end behind a NAT pool

**Open. Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it shows.** With fixed addresses, a drain leaves half a second of silence in every call with an end whose audio comes from another address. The script saw this: gaps of 500 to 540 ms: both ways for the phone, and from the carrier. The control has about 25 ms.

**Cause.** Audio.moveTo and SpareSpec in internal/call/leg/audio.go clear what was learnt. So Leg.Translated (family.go) is FromSamePort again, and the new anchor makes the source wait out `patience` and five packets (internal/media/latch/unnamed.go). It was read, and the control agrees.

**What was tried.** The new anchor could inherit the old one's source and stream, as an heir does. That has not been tried.

**Test.** `test/repro/field-audio-from-elsewhere-gap-in-fixed-drain`, which is expected to fail.
