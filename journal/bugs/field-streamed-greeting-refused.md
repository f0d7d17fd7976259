# A streamed WAV file was refused as empty

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** A file of 2 s was refused because "it lasts 0s".

**Cause.** Its header has the length 0.

**Fix.** Such a file is read to its end.

**Test.** `internal/provision/wav/header_test.go`.

**Cost.** None.
