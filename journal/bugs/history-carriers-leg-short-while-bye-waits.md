# When our BYE to a carrier waits for the store, the carrier's leg is short by the whole wait, with no doubt

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the carrier's dialog lasts 18 s, and its leg says 4 s with a `doubt_ms` of 0. In the control the same leg is billed until our BYE. Under load, a plain loss of the majority does the same to a leg that leaves just as it begins (32 s short), or while the ledger is slower to return than the leases (2.8 s short). A transferor's leg is short in the same way.

**Cause, as read in the code:** step.leave (internal/call/step.go) gives Watch.Leave (internal/call/liveness/inquiry.go) the time of the step, as GoneBy. The BYE leaves only after that step's save. Watch.Sent corrects a 200 and a probe for that wait, and not the BYE.

**Test.** [The script](../../test/repro/history-carriers-leg-short-while-bye-waits) has the steps, and is expected to fail.
