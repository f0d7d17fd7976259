# A drain delayed the first audio of calls without an offer

**Fixed.**

**Who found it.** The lab, in every site's drain at 7,500 calls.

**Cause.** The answer in the caller's ACK waited for a save, for a call's handover, or for an address's move. [The entry on drains](../drains.md) has each of these, and its fix.

**Tests.** `TestAPlainLateOfferHasAudioBeforeItsAckIsSaved`, `TestALateOffersAckDoesNotWaitForTheSaveOfAReport`, `TestADrainWaitsForALateOffersAckFromItsOwn200`, `TestAnAddressStaysWhileAnAckWithAnAnswerIsDue` and
`TestACallAnsweredWhileItsAddressIsBetweenFarHoldersIsHeardAtOnce`.
