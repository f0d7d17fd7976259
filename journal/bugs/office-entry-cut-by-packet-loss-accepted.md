# An entry that a burst of lost packets has cut short is accepted, if the burst lasts over 3 s

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** the menu takes "4" for the whole entry, and rings the wrong phone. The mailbox says "wrong PIN", and counts that towards its lock.

**Cause.** internal/call/script/gather.go, checkAnchor believes a time-out once the anchor has reported, even when the caller's audio has broken off. internal/media/keypad/keypad.go, Hear finds a loss only with the next packet, which comes after the entry has been taken.

**Fix.** The anchor notes a possible loss 2.5 s after a key, if a stream that has never paused has been silent for 300 ms by then, and no longer only at the next packet. An end that has paused without a loss, or has sent comfort noise, is known to suppress silence, and its silence says nothing. A new field in the anchor's report was planned at first, but the existing mark for lost keys does the job at any level.

**Test.** `TestAudioThatBreaksOffInAnEntryLeavesAGapBeforeItEnds`. [The script](../../test/repro/office-entry-cut-by-packet-loss-accepted) has the steps.

**Cost.** A caller whose phone pauses for the first time in an entry, and until 2.5 s after its key, is asked once to enter it again.
