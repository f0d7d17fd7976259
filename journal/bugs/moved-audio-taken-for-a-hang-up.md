# An end that took a new anchor as an outage began was taken to have hung up

**Fixed.**

**Found by** the simulation, in harsh seed 52001560.

**How it showed.** A call of 18 s was billed 0.9 s, with no doubt.

**Cause.** In a drain with fixed addresses, a phone accepted a new anchor just as an outage began. The owner never had its 200, and the new anchor's server was lost later. The old anchor had seen the audio stop, and passed for a witness.

**Fix.** Once an anchor that an end was being offered is lost, no stop of that end's audio counts as a witness. The bill is the same, and states its doubt. My first version looked at reports that came while the offer stood, and changed nothing.

**Test.** `TestEndThatTakesANewAnchorAsAnOutageBeginsIsNotTakenToHaveLeftThen`, which plays the seed.
