# When our BYE to a carrier waits for the store, the carrier's leg is short by the whole wait, with no doubt

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the carrier's dialog lasts 18 s, and its leg says 4 s with a `doubt_ms` of 0. In the control the same leg is billed until our BYE. Under load, a plain loss of the majority does the same to a leg that leaves just as it begins (32 s short), or while the ledger is slower to return than the leases (2.8 s short). A transferor's leg is short in the same way.

**Cause:** step.leave (internal/call/step.go) gives Watch.Leave (internal/call/liveness/inquiry.go) the time of the step, as GoneBy. The BYE leaves only after that step's save. Watch.Sent corrects a 200 and a probe for that wait, and not the BYE.

**Fix.** A leg's end follows our BYE until that has left, and its bill is not closed before. The same holds for a whole call that we end, as by an operator's order.

**Test.** `TestLegLastsUntilOurByeLeaves`, and [the script](../../test/repro/history-carriers-leg-short-while-bye-waits).

**Cost.** A bill that audio alone had proved is closed a round trip later, with one more save.
