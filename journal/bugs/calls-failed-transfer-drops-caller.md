# A caller was cut off when a transfer failed at once

**Found by** a model that tested calls and had written none of the code.

**How it showed.** A phone sent REFER to a target that could not be rung, and BYE as soon as it had the 202. The caller got BYE, and nobody was rung back.

**Cause.** A transfer was forgotten as soon as its result was queued, so the BYE that crossed the result passed for the end of the call.

**Fix.** The failed transfer is kept. Its transferor is rung back if it hangs up before it has confirmed the NOTIFY, or within 550 ms of the failure, or within 2 s if it wants no NOTIFY. The first version allowed 2 s in every case. That also rang back people who knew of the failure and meant to end the call, which the simulation's story `failed-transfer` showed.

**Test.** `TestTransferorWhoseByeCrossedTheFailureIsRungBack`, `TestTransferorWhoNeverConfirmedTheFailureIsRungBack` and `TestTransferorWhoKnowsOfTheFailureEndsTheCall`. The story now accepts a ring-back after a fault or a lost packet, and requires that call to work. The script is `test/repro/calls-failed-transfer-drops-caller`.

**Cost.** A transferor whose 200 to the NOTIFY is lost, and who then hangs up, is rung back once without need. The cluster cannot tell it from one that never had the NOTIFY.
