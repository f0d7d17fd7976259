# A trunk's `codecs` dropped G729a

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** A gateway that spells payload type 18 as G729a could not call a phone that has only G.729.

**Cause.** The list compared the rtpmap's name, where every other comparison takes a static number for its codec.

**Fix.** A static number always has its usual name too.

**Test.** `TestATrunksCodecIsKnownByItsStaticNumber`. The script is `test/repro/field-codec-list-misses-g729a`.
