# A PostgreSQL authority that was missing for a moment kept a member down

**Found by** a model that read another's fix.

**How it showed.** If the file in `sslrootcert` was not there yet, `serve` said that the URL was no URL and ended with status 2, which systemd does not restart.

**Cause.** The parser's errors were all dropped, since they may quote the password.

**Fix.** A file that cannot be read is reported by its name, and ends the node with status 1, as for every other file.

**Test.** `TestAMissingAuthorityIsAFileThatMayYetAppear`.

**Cost.** None.
