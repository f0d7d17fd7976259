# A BYE that the network doubled was billed through an outage

**Found by** a model that cut the power under the simulation's office stories.

**How it showed.** An end hung up early in an outage of 31 s, and was billed 27 s too long.

**Cause.** The network doubled a late copy of its BYE, and delivered the double 0.54 s later. That is the gap which [marks a first copy](short-bills-in-drain-seeds.md).

**Fix.** No gap dates a hang-up later than the end's 481. After an outage that comes before most late copies.

**What is left.** If the BYE comes before any 481, a double that the network holds back for 0.5, 1 or 2 s, to within 50 ms, still passes for the end's own copy.

**Test.** A case of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere`.

**Cost.** None.
