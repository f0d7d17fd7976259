# `apply` stores only the end of a password that starts with &

**Found by** a model that tried to break [an earlier fix](operator-apply-drops-password-with-sign.md), and had written none of the code.

**How it showed.** `password: &Xk9q?7` stored `?7`, with exit 0. In a file of UTF-16, `!Xk9q-7` was still dropped.

**Cause.** An anchor's name ends at `?` or `:`, so the value was not empty. The patterns that decide on a closer look read the file as UTF-8. So did the one for numbers with a leading zero.

**Fix.** Unquoted text that has an anchor and starts with either sign is refused. A file is turned into UTF-8 before anything reads it.

**Test.** `TestTextThatBeginsWithASignIsReadAsWrittenOrRefused`, now in both encodings. The script is `test/repro/operator-apply-cuts-password-at-anchor`.

**Cost.** One more copy of the file. `&name text`, with a space, is YAML's own way to name a value, and is still read so.
