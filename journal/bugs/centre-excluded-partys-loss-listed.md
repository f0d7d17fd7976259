# A room's recordings listed a loss when only an unrecorded party's packets were lost

**Fixed.**

**Who found it.** A model that tested voicemail and recordings on real processes, and had written none of them.

**How it showed.** 8 s of the packets of a phone with `record: never` were lost. Another party's recording, which would have had none of them, listed 8 s as `lost`.

**Cause.** Since [an earlier fix](centre-room-recording-lacks-voices.md), the mixer told the listeners of every speaker's loss.

**Fix.** It tells of none while the speaker is kept out of recordings.

**Test.** `TestNobodyIsToldOfLostSpeechThatNoRecordingWouldHave` and `test/repro/centre-excluded-partys-loss-listed`.
