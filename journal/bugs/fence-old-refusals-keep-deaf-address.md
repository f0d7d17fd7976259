# An address that had once been given up twice was never moved for blocked audio again

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** Long after an address had moved away and back, its server's audio ports were blocked. The calls stayed silent beside a healthy server.

**Cause.** The count of holders in a row that had given the address up was never reset by its being served.

**Fix.** A holder that has had the address for 15 s, and gets messages and audio at it, counts from 0.

**Test.** `TestAnAddressThatHasBeenServedSinceItsRefusalsIsGivenUpAgain`. The script is `test/repro/fence-old-refusals-keep-deaf-address`, in which the silence is now 2.7 s.

**Cost.** None. The count is reset in the holder's memory, since a write would change the revision by which the address is held.
