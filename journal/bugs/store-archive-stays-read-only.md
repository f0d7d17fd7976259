# An archive that was unwritable when its member started stayed so until a restart

**Fixed.**

**Who found it.** A model that tested the core and had written none of it.

**How it showed.** 25 s after the file had become writable, the member still said "attempt to write a readonly database".

**Cause.** SQLite opens a file for reading if it cannot write it, and the pool kept that connection.

**Fix.** The file is not opened until it can be written.

**Test.** `TestAFileThatCouldNotBeWrittenAtFirstIsOnceItCan`, and the script of this name.
