# A mailbox that was closed by mistake could not be reopened

**Fixed.**

**Who found it.** A model that read the code and the journal.

**How it showed.** After an `apply` that left `voicemail` out, the same phone got an empty mailbox with the standard greeting.

**Cause.** The count of closings could only grow, and nothing said whether the holder had changed.

**Fix.** From level 3 a closing notes that the holder is the same. A deletion, or a new name, password or list of members, ends that. Until then, giving `voicemail` back undoes the closing. An earlier reading held that no rule could do this, but whoever keeps the name and the password is the same user to the cluster.

**Test.** `TestOnlyTheSameHolderGetsAClosedMailboxBack`.

**Cost.** Switching `voicemail` off and on no longer empties a mailbox. One that was closed below level 3 stays closed.
