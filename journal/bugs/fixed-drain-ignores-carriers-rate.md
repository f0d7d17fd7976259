# A drain with fixed addresses sent a carrier its re-INVITEs all at once

**Found by** a model that tested the fixes of calls.

**How it showed.** The drain ignored `reinvites_per_s`. A carrier that enforces its limit refuses the rest. Those are repeated in their turns, but the old address went 4 s after the calls had, so an end whose turn came later fell silent.

**Cause.** A leg that is moved off a leaving address asked for its re-INVITE without a turn, and the drain knew nothing of turns.

**Fix.** Such a leg takes its turn, and its owner tells the address's holder how long that is away. The address stays until 4 s after the last turn.

**Test.** `TestDrainWithFixedAddressesKeepsToTheCarriersRate` and `TestAddressStaysForTheLastEndThatWaitsForItsCarriersTurn`.

**What failed.** At first a new call on the leaving address took a turn too, so a carrier that went on calling it kept the drain from ever ending. A model that tested the fix found that. A call that is under 2 s old now leaves without a turn,
which `TestCallThatIsAnsweredInAFixedDrainLeavesWithoutATurn` and `test/repro/calls-paced-fixed-drain-never-ends` show.

**Cost.** The drain lasts as long as the carrier needs, and a node that is told to stop still gives it up after 30 s. There is a new order between servers. A draining server of the last release ignores it,
so while that is upgraded, an end whose turn is over 4 s away is silent until then.
