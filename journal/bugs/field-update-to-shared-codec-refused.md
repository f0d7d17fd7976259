# An UPDATE was refused for a codec that the other end had offered

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it.

**How it showed.** After ringback in PCMA, a carrier's UPDATE to PCMU got 488, although the phone had offered both.

**Cause.** An UPDATE cannot wait for the peer to be asked, so it had to fit the peer's codecs in use.

**Fix.** An UPDATE or PRACK is accepted for any codec that the peer has named, and the peer is then asked to follow. A session remembers the codecs that only our own narrower offers have removed, so this also holds after a takeover.

**Test.** `TestUpdateToACodecThatThePeerHasNamed`. The script is `test/repro/field-update-to-shared-codec-refused`.

**Cost.** Until the peer has had its re-INVITE, which for a caller follows the answer, the ends send in different codecs.
