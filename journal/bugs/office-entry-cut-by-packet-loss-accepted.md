# An entry that a burst of lost packets has cut short is accepted, if the burst lasts over 3 s

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** the menu takes "4" for the whole entry, and rings the wrong phone. The mailbox says "wrong PIN", and counts that towards its lock.

**Cause, as read in the code:** internal/call/script/gather.go, checkAnchor believes a time-out once the anchor has reported, even when the caller's audio has broken off. internal/media/keypad/keypad.go, Hear finds a loss only with the next packet, which comes after the entry has been taken.

**Test.** [The script](../../test/repro/office-entry-cut-by-packet-loss-accepted) has the steps, and is expected to fail.
