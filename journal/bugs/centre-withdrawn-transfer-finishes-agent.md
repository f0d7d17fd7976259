# A transfer that was taken back told followers that its agent had finished

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** An agent resumed while the target's answer was being saved. The events had `agent.finished`, `call.left` and a second `agent.answered`.

**Cause.** The events went with the very save that was revoked.

**Fix.** A step that can be revoked leaves its events to the next, which follows at once.

**Test.** `TestATransferThatIsTakenBackInItsSaveEndsNothingInTheEvents`.

**Cost.** Such a transfer of a followed tenant takes one more save, after its parties are connected.
