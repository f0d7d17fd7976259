# A closed mailbox could not be reopened after its tenant's domain had changed

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** The phone had kept its name and password, and its mailbox came back empty.

**Cause.** Whether the password was the same was judged by its hashes, which depend on the realm and the user name too.

**Fix.** A password that is given is also hashed as it would have been before the change.

**Test.** `TestOnlyANewPasswordKeepsAMailboxClosedThroughANewDomain`, and the script of this name.
