# A held call lost its whole hold from the bill, if it ended before a paced re-INVITE

**Found by** a model that tested the records and had written none of the code.

**How it showed.** A carrier that accepts OPTIONS for any dialog held eight calls. The phones hung up 2 s after a takeover, before the carrier's turn for a re-INVITE. Seven calls of 27 s were billed 25 s short.

**Cause.** The 200 to our BYE counted for nothing, since a 200 to OPTIONS stood in for it. The test of the stack then discredited that. The end sent no BYE of its own, which was taken to show that it had gone long before the fault.

**Fix.** A silent end that accepts our BYE need send none. If none has come 8.5 s after the fault, it has shown as much as one that is in touch, and is billed until our BYE.

**Test.** `TestSilentEndThatAcceptsOurByeAfterAFaultIsBilledUntilThatUnlessItsOwnFollows`. The script is `test/repro/history-echoing-holder-billed-short`.

**Cost.** None in time: the record waited as long before. A stack that accepts both OPTIONS and BYE for a dialog that it has forgotten is billed until our BYE, as it is without a fault.
