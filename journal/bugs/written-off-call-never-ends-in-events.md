# A call that was written off gave no `call.ended`

**Fixed.**

**Found by** a tester that read the owner's code.

**How it showed.** A call whose stored value could not be read got its record, but its followers were never told that it had ended.

**Cause.** Only a call's steps made events, and such a call takes none.

**Fix.** The write that removes it adds `call.ended` for each tenant in its summary. The event has no `direction`, and no `queue.left` or `agent.finished` comes before it, since the summary knows nothing of those. A call that is written off between its end and its record gives `call.ended` twice.

**Test.** `TestFollowersAreToldOfTheEndOfAnUnreadableCall`.
