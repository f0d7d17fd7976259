# A mailbox's code was accepted as a destination too early

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** `*98` was accepted at level 1. After a roll-back, no backup could be restored.

**Cause.** The level was checked by fields' tags, and this is a new value of an old field.

**Fix.** Below level 2, a change is refused if it leads to `*97` or `*98` and the tenant has no such extension.

**Test.** `TestAMailboxsCodeIsNoDestinationBelowItsLevel`.

**Cost.** None that is known.
