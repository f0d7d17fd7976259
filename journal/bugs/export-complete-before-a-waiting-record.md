# An export said `complete` while an earlier record still waited for the store

**Fixed.**

**Cause.** A call that is refused in its first step has its record in its first write. A server keeps that write through an outage of any length, and the export allowed a minute for it.

**Fix.** An export is complete only until a minute before the oldest heartbeat of the servers that are not fenced. That alone is not enough, since heartbeats overtake saves. So a first write that is 20 s overdue also holds its server's heartbeat back, as an unsaved hang-up does.

**Test.** `TestAnExportIsNotCompletePastARecordThatWaitsForTheStore`.
