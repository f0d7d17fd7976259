# A connection that stalled inside a TLS record was never reset

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** Such a connection was still open after 13 s, though the manual gives the rest of a message 10 s.

**Cause.** The time limit ran only while decrypted text waited for its end.

**Fix.** It also runs while part of a record waits.

**Test.** `TestAConnectionThatStallsInsideATLSRecordIsReset`.

**Cost.** None.
