# A caller hangs up while the disks for sound pause for 6 s, and its message is thrown away or cut short

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-short-hang-loses-message), the second caller's message never exists, and the first lacks all that was said from the freeze on. No trouble or log line names a loss.

**Cause.** Chunks that stayed the same for 1 s after a call's end passed for all, though the server offers each for 10 s.

**Fix.** A server stores a chunk without audio once it has nothing left to offer. Members finish a draft only when they have that mark, or 11 s after the call. A member that is asked for chunks first waits for the appends that its disk holds. The last release ignores such a chunk, so it needs no level.

**Test.** `TestAMessageWaitsForTheChunksThatItsServerStillOffers`, `TestTheEndIsMarkedOnlyAfterTheLastChunk`, `TestChunksHaveEndedOnceTheLastHolderSaysSo` and `TestChunksWaitsForAnAppendThatTheDiskHolds`.

**Cost.** One more small write for each recording, pause and hold. A message comes about 10 s later if its server died as it ended, or runs the last release.

**What was rejected.** Always waiting 10 s would light every lamp that much later. Only waiting for appends would miss chunks that have not reached a member, as in a short cut.

**What we guessed wrongly.** The first version wanted a mark from every holder of the last 10 s. A dead one leaves none, so each call that ended soon after a takeover was listed 10 s late, and `scenarios/small-recordings.yaml` failed. A tester found that.
