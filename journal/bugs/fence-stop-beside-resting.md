# A server did not drain while the only other was resting

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** One of two servers had given an address up for a fault that was over. The other got SIGTERM, and its calls were taken over as after a crash.

**Cause.** A server stays unfit for 5 to 75 s after it gives an address up, and a drain takes an unfit server for none.

**Fix.** The rest ends when no other server is left, and a drain waits 1 s for that.

**Test.** `TestADrainGivesAnUnfitServerTimeToEndItsRest`. The script is `test/repro/fence-stop-beside-resting`.

**Cost.** The last fit server takes 1 s longer to stop beside one that really is unfit.
