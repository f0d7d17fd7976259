# A member without a mail server took mail from the others

**Fixed.**

**Who found it.** A model that read the code and the journal.

**How it showed.** In a Go test, it claimed mails and failed them, and each failure doubled the pause.

**Cause.** Every member competed for each try.

**Fix.** Such a member takes only a mail that has been due for 10 s, so a cluster with no mail server still reports it. Behind a longer backlog it can still win a try.

**Test.** `TestAMemberWithoutAMailServerLeavesMailToTheOthers`.

**Cost.** With no mail server at all, the trouble shows 10 s later.
