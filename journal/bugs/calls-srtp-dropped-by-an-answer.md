# An answer without a key ended encryption

**Found by** a model that tested the call features and had written none of it.

**How it showed.** A phone with optional SRTP left the key out of an ACK, or of its 200 after a takeover, and was sent clear audio.

**Cause.** `Session.TakeAnswer` insisted on a key only if our offer's profile was exactly RTP/SAVP. Our offers repeat the end's profile, which may be RTP/AVP with a key, or RTP/SAVPF.

**Fix.** An answer must have the suite of any offer that has a key. One that does not is ignored, and the session stays encrypted. `Downgrades` now also covers a caller whose answer to our encrypted offer has yet to come.

**Test.** `TestAnswerWithoutAKeyDoesNotEndEncryption`. The script is `test/repro/calls-srtp-dropped-by-an-answer`.

**Cost.** An end that really does drop its key has no audio from then on.
