# A stalled backup could get a sound connection reset

**Found by** a model that read every way in which a server closes a connection, in search of [an older finding](audit-findings-not-traced.md).

**How it showed.** A phone with two flows sent something just as an INVITE was written to it, and the backup then confirmed nothing. After 3 to 4 s the server reset the connection.

**Cause.** The gate drops a segment that acknowledges unmarked input, and a failing backup is waited for for up to 5 s. The watch took that time for the phone's silence, and an INVITE with a spare flow allows 3 s.

**Fix.** The limit starts again for as long as the connection has input that no confirmed mark covers.

**Test.** `TestAStalledBackupUsesUpNoLimitOfAConnection`. It runs on the real clock, since the kernel's TCP is part of the fault.

**Cost.** None.
