# A site that was drained during a cut between the sites lost 2 s of audio

**Fixed.**

**Who found it.** A model that read the scenarios and had written none of them. `sites-cut-and-drain` passed with gaps of 1.4 to 2.0 s, because the judge did not hold its drain to 200 ms. P11 promises P2 in such a cut.

**How it showed.** The site that worked on was drained, and the lab killed it 20 s later. The worst gap was 2,161 ms, and began with the kill.

**Cause.** Calls could not be handed across a cut. So the drain did not finish, and the other site took over as after a crash.

**Fix.** A site that drains reaches the other by way of the tie-breaker, as sites with subnets of their own do. Its heirs stay parted until it is empty. That took three steps.

| Step | Worst gap, ms |
|---|---|
| Signalling and ordinary audio go round. | 2,463, since audio for a released address still took the direct way |
| All audio goes round. | 240 and 237, with stale packets that had crossed several times |
| The way round is timed, so that the heir gives permits. | 94 and 81, and the scenario passes |

Three more runs of the last step failed, with 478, 373 and 685 ms, while other tests crowded the same cores. The lab called the last two void, and the first and last had stale packets.

**Test.** `TestASiteDrainsToAPartedOneByWayOfTheTieBreaker` for the decisions, and the scenario for the audio.

**Cost.** It needs level 3 and a member that runs no server. The drain begins about 3 s late, and audio beyond the tie-breaker's 50 Mbit/s is dropped while it lasts. Only 120 calls were tried.
