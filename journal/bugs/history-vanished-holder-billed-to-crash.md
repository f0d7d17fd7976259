# An end that held and then vanished was billed until a later crash

**Found by** a model that tested the records and had written none of the code.

**How it showed.** A carrier's end on UDP held a call and went without a BYE. Its server was killed 20 s later, and 15 of 16 such calls were billed until then.

**Cause.** A stop of audio was saved only for an end that was expected to talk. The stored call so said that the audio flowed for the whole hold, and an heir counts that until the fault.

**Fix.** A stop is also saved whenever the stored call says that the audio flows. That covers an end that pauses too.

**Test.** `TestStopOfAnEndThatHoldsIsSavedIfTheStoredCallSaysThatItsAudioFlows`. The script is `test/repro/history-vanished-holder-billed-to-crash`. A story in the simulation passed without the fix, and was dropped.

**Cost.** At most one more write for each save that found the audio flowing.
