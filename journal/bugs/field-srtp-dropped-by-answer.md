# An answer without a key ended encryption

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it.

**How it showed.** After a takeover, a phone whose 200 had no key got the carrier's speech in clear.

**Cause.** `Session.TakeAnswer` insisted on a key only if our offer's profile was exactly RTP/SAVP. Our offers repeat the end's profile, which may be RTP/AVP with a key, or RTP/SAVPF.

**Fix.** An answer must have the suite of any offer that has a key. One that does not is ignored, and the session stays encrypted. `Downgrades` now also covers a caller whose answer to our encrypted offer has yet to come.

**Test.** `TestAnswerWithoutAKeyDoesNotEndEncryption`. The script is `test/repro/field-srtp-dropped-by-answer`.

**Cost.** An end that really does drop its key has no audio from then on.
