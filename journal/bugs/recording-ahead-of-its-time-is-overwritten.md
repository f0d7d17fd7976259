# On busy cores, half a second of a recording was overwritten when its address moved

**Fixed.**

**Who found it.** The lab, in `contact-centre` with `recorded_share: 1` on three busy cores.

**How it showed.** Ten times in 909 recordings, 42 to 52 packets were unreadable, and no gap was listed.

**Cause.** A stream's first packet is placed by its arrival, and the rest by their timestamps. In the two files that were read, the first had been held up for about 450 ms, so the whole stream lay that far ahead.
When it was placed anew, as the next holder of its address does, the two overlapped. A pause or the call's end cuts off as much.
The first guess, that the stream had reached the bound of 1 s and was being squeezed, was wrong.

**Fix.** A stream that lies ahead has its silence shortened until it is on time. If it is cut off or placed anew before that, the stretch is [marked](centre-room-recording-lacks-voices.md) as lost.

**Rerun.** With the same seed on the same cores, none of 921 recordings lacked speech without listing it. The lab itself ran over 500 ms late in both runs, and so called them void.

**Test.** `TestSpeechThatLiesAheadOfItsTimeIsKeptOrListed`.
