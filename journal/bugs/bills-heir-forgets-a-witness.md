# An heir forgot that an anchor had witnessed a hang-up

**Found by** a model that read the changed tests, and saw that one no longer compared the final bills of an owner and its heir.

**How it showed.** With that comparison back, the heir billed 0.6 s more in about one history in 60. Both bills were right to 1 s. With a later BYE the heir had a doubt that the owner did not.

**Cause.** A stored end had the time at which its audio stopped. Whether the anchor had listened through a fault was not stored, so the heir took it that it had not.

**Fix.** An open bill stores a witnessed stop if that narrows it. The heir drops it if a later proof refutes it, or if a server was lost within 2 s of it. The field needs level 5.

**Test.** `TestHeirGivesTheBillThatTheOwnerWouldHave` in `internal/call/liveness`.
