# `backup` replaces a pipe with a file

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/operator-backup-replaces-pipe` shows it.

**How it showed.** A backup into a named pipe said "saved". The reader got nothing, and an unencrypted file had the pipe's name. `restore` from a pipe called a sound backup no backup.

**Cause.** A backup is renamed into place, whatever has the name. A restore opens its file more than once.

**Fix.** Both refuse what is not a plain file, and say so. A pipe can neither be synced nor read twice, and the promises of both commands rest on that. `backup` also refuses a symbolic link, which it used to replace.

**Test.** `TestOnlyAPlainFileIsReplacedOrRead`.

**Cost.** None.
