# A caller whose phone sends nothing in silence is asked again for an entry of which no packet was lost

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a caller sends sound during a menu's greeting, then falls silent and types an extension, with 0.7 s and no packet between keys. Its sequence numbers have no gap. With --control it sends sound between the keys. The result: "enter_again". With ca0c8924 the phone rings.

**Cause:** line.breaksOff (internal/media/keypad/line.go) reports a gap after 300 ms, and the next packet in sequence does not take that back.

**Fix.** The anchor waits until the entry is about to end, so that a next packet can show that nothing was lost. The fix for [entries that a loss cuts](office-entry-cut-by-packet-loss-accepted.md) had caused this bug, which no release had.

**Test.** `TestAudioThatBreaksOffInAnEntryLeavesAGapBeforeItEnds`. [The script](../../test/repro/office-first-silence-refuses-good-entry) has the steps.
