# With a small range of audio ports, none was kept for an emergency call

**Fixed.**

**Who found it.** A model that tested the core and had written none of it.

**How it showed.** With 100 ports, 25 ordinary calls took all 50 anchors of a server, and 911 got 503 there.

**Cause.** The reserve of 2% was tested before each allocation, and so was one anchor short of that: none of 50, and one of 100. An emergency call needs at least two.

**Fix.** The last eight anchors, or the last third of a smaller range, count as none.

**Test.** `TestEveryPortIsAllocatedOnceAndAFreedOneIsFound`, and the script of this name.
