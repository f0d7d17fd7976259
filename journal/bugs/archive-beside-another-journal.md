# An archive beside a journal from another time listed only some of its records

**Fixed.**

**Who found it.** A model that read the store, as a lead. It was shown by a seeded test, and not on separate processes.

**How it showed.** With an older `records.db` and a newer `records.db-wal`, as a copy of a running member's folder can have, a listing gave 72 of 137 records and no error.

**Cause.** SQLite applies any journal to any file. The newer one said how far the archive had come, and lacked the pages from between. The indexes agreed with each other, so the checks on each read passed.

**Fix.** Additions are numbered. The journal's must go on from the file's own last one, or the archive counts as damaged and is copied from another member. A file that cannot be read without its journal is not compared.

**What was rejected.** Answering no query until the whole file has been read would take minutes at each start of a large archive.

**Test.** `TestAJournalFromAnotherTimeGivesAnErrorOrEveryRecordThatTheFileClaims`.

**Cost.** One more page in each write, in a table that earlier releases ignore.
