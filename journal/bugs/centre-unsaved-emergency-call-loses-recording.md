# An unsaved emergency call lost its recording and its events with its server

**Found by** a model that tested recordings and had written none of the code.

**How it showed.** The heir went on with the call, but there was no recording, and the stream had only `call.ended`.

**Cause.** The copy had a write's value and record, but not its notes. The value said that the draft and the events were stored. Besides, members and the spool deleted sound whose draft the ledger lacked, within a second.

**Fix.** A copy has each write's notes with the time of its save, and the heir stores those that are newer than the ledger's version. Sound is kept while its call has a file in `unsaved`.

**Test.** `TestAnUnsavedCallsEventsOutliveItsServer` and `TestTheSoundOfAnUnsavedCallIsKeptWithoutItsDraft`. The script is `test/repro/centre-unsaved-emergency-call-loses-recording`.

**Cost and what is left.** It needs level 5.
