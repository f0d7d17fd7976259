# An emergency call had no record, although a member's disk had room

**Found by** a model that tested calls and had written none of the code.

**How it showed.** Both servers' disks were full, and the servers were killed after the call. The third member, which was no server, had room throughout.

**Cause.** Only servers were given the copy, so only their disks were tried.

**Fix.** The owner also sends the call's file to each member that is no server. A server that starts asks every member for its files, and takes the newer.

**Test.** `TestAMembersDiskKeepsAFileForAServerThatStartsWithoutIt`. The script is `test/repro/calls-unsaved-emergency-call-has-no-record`.

**Cost and what is left.** One request to each member when a server starts, and one a second for each unsaved call. The record comes a minute after the restart.
