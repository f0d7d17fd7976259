# A spare's early media comes in a codec that was not agreed

**Open. Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it shows.** After a carrier has sent early media and failed, the spare's comes in a codec that the caller was not answered with. The script saw this: every answer to the phone has only PCMU, and every packet has PCMA's payload type. A phone that keeps to its answer plays none of them.

**Cause.** internal/call/pairing/pairing.go, MayHearEarly compares codecs only for a caller that has been answered, and internal/call/conversion.go, settleConversion converts only for a caller that has not named the callee's codec at all.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/field-spares-early-media-in-unagreed-codec`, which is expected to fail.
