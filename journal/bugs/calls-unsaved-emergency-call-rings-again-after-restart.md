# An emergency call that was over rang again after a restart, and was billed nothing

**Found by** a model that tested calls and had written none of the code.

**How it showed.** The disks filled while 911 rang. After a call of 8 s, all servers were restarted. The service was rung again, and the record had no length.

**Cause.** A file was kept only for a call that the ledger had never had, and held only a record. So the heir had the ledger's ringing version, and repeated its INVITE.

**Fix.** Every unsaved call has a file, with the whole copy. An heir uses it as it uses a copy in memory, but only for a call that the ledger still has, since a file may be days old.

**Test.** `TestAnUnsavedCallIsNotRungAgainAfterEveryServerIsLost`. The script is `test/repro/calls-unsaved-emergency-call-rings-again-after-restart`.

**Cost and what is left.** It needs level 5. An heir whose own disk took nothing can claim the call before a node that has the file has started. It then has only the ledger's version.
