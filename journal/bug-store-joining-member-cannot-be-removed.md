# A member that is still joining cannot be removed

**Found by** a model that tested the store and had written none of it.

**How it showed.** A new member had too little room for the call records, and stayed `joining`. `members remove` said that it was not a member.

**Cause.** A removal looked only at the list of members, which a learner enters once it votes.

**Fix.** A name with a seat in the root can be removed too.

**Test.** `TestAMemberThatIsStillJoiningCanBeRemoved`. The script is `test/repro/store-joining-member-cannot-be-removed`.

**Cost.** None.
