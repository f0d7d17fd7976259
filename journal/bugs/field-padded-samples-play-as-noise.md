# A WAV file with padded samples was stored as noise

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** A file from `arecord -f S24_LE` was accepted without a word.

**Cause.** The size of a frame was ignored.

**Fix.** The reader heeds that size.

**Test.** `internal/provision/wav/header_test.go`.

**Cost.** None.
