# `apply` misread an empty mailbox in braces, and a pasted password

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** `voicemail: }` gave no mailbox, and a password was stored with its curly quotes or a no-break space.

**Cause.** The check for an empty mailbox ran only at a line's end, and nothing looked at a secret's edges.

**Fix.** Both are refused with their line. Straight quotes keep a secret as it is.

**Test.** `TestAMailboxAPINOrAKeyIsNotDroppedInSilence`
