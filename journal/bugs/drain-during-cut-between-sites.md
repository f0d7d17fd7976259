# A site that is drained during a cut between the sites loses 2 s of audio

**Open.**

**Who found it.** A model that read the scenarios and had written none of them. `sites-cut-and-drain` passed with gaps of 1.4 to 2.0 s, because the judge did not hold its drain to 200 ms. P11 promises P2 in such a cut.

**How it shows.** The site that works on is drained, and the lab kills it 20 s later. In one run on two crowded cores the worst gap was 2,161 ms, and began with the kill. No call was lost.
In that run 827 of 1,000 idle phones also did not ring, and those that were listed got 503. It had half the cores that it needs, and this was not traced.

**Cause.** Calls cannot be handed across a cut. So the drain does not finish, and the other site takes over as after a crash.

**Fix.** None was tried. A handover would have to go through the tie-breaker.

**Test.**

    test/open/scenario sites-cut-and-drain
