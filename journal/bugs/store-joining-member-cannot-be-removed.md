# A member that is still joining cannot be removed

**Found by** a model that tested the store and had written none of it.

**How it shows.** A new member has too little room for the call records, and stays `joining`. `members remove` says that it is not a member.

**Cause.** A removal looks only at the list of members, which a learner enters once it votes.

**What was tried.** Any name with a seat in the root could be removed. That [lost records](store-removed-joiner-takes-records-along.md), and was undone. A removal of a learner needs the same wait for its records as that of a voter.

**Fix.** Any name with a seat can be removed, but the member is asked first, and the removal is refused while it has records to merge back.
It answers from its files, since its archive may not have been compared with the ledger yet. Accepting the removal and waiting would have needed a retired member to go on joining.

**Tests.** `TestAMemberThatIsStuckInJoiningCanBeRemoved` and `TestAJoinerIsNotRemovedWhileItAloneHoldsRecords`. The script is `test/repro/store-joining-member-cannot-be-removed`.
