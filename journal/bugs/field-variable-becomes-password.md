# Another system's variable was imported as a password

**How it showed.** FreeSWITCH's sample users have the password `$${default_password}`. The import took that text, so anybody who knew the sample could register.

**Fix.** The reader of cells, which every importer uses, refuses the variables of shells, templates and other phone systems, and placeholders such as `<password>`. In a password's column it also refuses words such as `n/a`, `None` and `(hidden)`. It names the line and the column, and `="…"` keeps a value that really looks so.

**What was left out.** Generated passwords have `$`, `%` and brackets, so `%aB3x%` and `$ECRET` are still read. Importing such a row without a password was rejected, since the phone would then stop working at the move with only a remark to say why.

**Test.** `TestEveryColumnIsCheckedForASpreadsheetsDamage`, and `test/repro/field-variable-becomes-password`.
