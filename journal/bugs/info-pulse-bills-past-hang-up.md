# An end that was pulsed by INFO was billed past its hang-up

**Fixed.**

**Found by** a model that tested the fresh fixes on real processes.

**How it showed.** A carrier refused OPTIONS, and its border controller accepted any empty INFO. It vanished while it held a call of 14.0 s, which was billed 53.9 s with no doubt. One whose first BYEs were lost was billed up to 3.5 s too long.

**Cause.** A 200 to an INFO was proof that the end was there, though one to OPTIONS is only an echo. That became common when [every silent end got pulses](silent-end-without-a-pulse-billed-short.md). The INFO that [asks a phone on a guessed flow](phone-that-ignores-options-gets-no-bye.md) was taken for proof by the same code.

**Fix.** Both kinds of INFO now follow the rules of OPTIONS. A stack whose last echo was to an INFO is tested with an INFO when its dialog is over.

**Cost.** Such a vanished end is cleared by the re-INVITE that comes every five minutes, like one that accepts any OPTIONS. Before the pulses that took 30 s. It is billed until its last proof, with a doubt: 2.0 s for the call above.

**What is left.** These were read, and not run. The kind of the last echo is not stored, so an heir that has had none tests the stack with OPTIONS. The one INFO that spares a local phone its re-INVITE after a takeover is still proof.

**Tests.** `TestAnInfoThatIsAcceptedForAVanishedEndAddsNothingToItsBill` and `test/repro/bills-info-pulse-bills-past-hang-up`. The INFO on a guessed flow has no test of its own for this.
