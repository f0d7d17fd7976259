# A caller who resumed during a pause or the agent's hold was recorded untold

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** It had held through the announcement, and heard next to none of it afterwards.

**Cause.** Its muted anchor had played the prompt, and went on reporting that after the hold.

**Fix.** An end that holds is given no prompt, so it gets the whole of it when it resumes.

**Test.** `TestACallerWhoResumesDuringTheOthersHoldHearsTheAnnouncement`. [The script](../../test/repro/centre-holder-untold-after-pause) has the steps.
