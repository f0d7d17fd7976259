# After a stall, a recording lacks speech that the other party heard

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it. Soaks on crowded cores had shown it first.

**How it showed.** In [the script](../../test/repro/sounds-recording-lacks-late-speech-that-was-heard), stalls of 3 to 4.5 s left gaps, and speech out of order.

**Cause.** A packet over 1 s behind its timestamp was placed at its arrival. As the backlog caught up it was placed anew, over what lay there.

**Fix.** Such packets are held for about 1 s. If they still gain on their time in its second half, they are a backlog, and stay where they were said for as long as they go on gaining. Otherwise the sender's clock has paused, and they are placed at their arrival. Trusting every timestamp, as a message does, would let one channel fall behind the other for good.

**Test.** `TestARecordingKeepsABacklogWhereItWasSaid` and `TestSpeechAfterAPauseOfItsSendersClockKeepsUpWithTheOtherParty`. The first version took held packets for silence after a key, which `TestSpeechThatIsMissingIsListed` found.

**Cost.** A crash in that second loses it too. `BenchmarkConversation` took 97 to 107 µs with the fix and 87 to 108 without, in three runs each on busy cores.
