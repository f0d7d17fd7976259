# `status` was silent while every archive refused writes

**Fixed.**

**Who found it.** A model that tested the core and had written none of it.

**How it showed.** Listings failed and the ledger filled up until calls were refused, and `status` had no warning.

**Cause.** It names a member that lacks records which have left the ledger. None leaves while a majority fail, so each passed for whole.

**Fix.** A member that cannot add records raises the trouble `archive_failing`.

**Test.** `TestAnArchiveThatCannotBeWrittenIsATrouble`, and the script of this name.
