# A callee whose 200 the network lost was billed short, though its audio had come

**Found by** a model that tested bills and had written none of the code.

**How it showed.** A carrier's leg was 3.5 s short, with no doubt.

**Cause.** Audio from before a 200 was looked at only after a known fault.

**Fix.** If a callee on UDP offered no early media, and its audio began a whole retransmission before its 200 and after it last rang, the leg has a doubt back to that packet.

**Why not bill it.** Some callees send RTP while they ring, without a description. By chance that would fit the timer now and then, and ringing would be billed.

**What is left.** A callee that sent early media, or sends no audio, gives the same packets whether or not its 200 was lost: see [the known errors](known-errors-of-bills.md).

**Test.** `TestAudioBeforeACalleesOnlyDescriptionShowsThatIts200WasLost` in `internal/call/liveness`.
