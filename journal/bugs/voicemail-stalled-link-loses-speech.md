# A confirmed message lacked speech that had all arrived, after a stall of the caller's link

**Fixed.**

**Who found it.** A model that tested voicemail and recordings on real processes, and had written none of them.

**How it showed.** A link held a caller's packets for 4 s and then delivered them all. The message lacked 2.8 s, and the caller heard that it was saved.

**Cause.** A packet that came over a second late was taken for a jump of its sender's clock, and was placed anew by its arrival.
The packets behind it then ran over a second ahead, where each was written over the last. Nothing counted that as lost.

**Fix.** In a message, a late packet stays where its timestamp puts it, as long as timestamps and sequence numbers have the same order.
A stream whose very first packet is held up still has only a second of room ahead, since that bounds what a flood can store.
The speech that does not fit now counts as lost, so the caller is told if it is more than a second.
Recorded calls are unchanged: their two channels must keep together, and they list such a loss as a gap.

**Cost.** If a phone stops its RTP clock during a silence, its message no longer has that silence.

**Test.** `TestAMessageKeepsWhatAStalledLinkDeliversLate`, `TestAMessageThatBeginsInAStallOwnsToWhatItHasNoRoomFor` and `test/repro/voicemail-stalled-link-loses-speech`.
