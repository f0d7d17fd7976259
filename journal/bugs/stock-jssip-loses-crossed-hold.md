# An ordinary JsSIP page lost its call when its hold crossed a takeover

**Fixed.**

**Who found it.** The tests with real browsers. Their page was then given a handler that avoids it, so that no test showed it any more.

**How it showed.** A page on JsSIP 3.13 sent a hold while the heir's re-INVITE was on its way, and ended the call.

**Cause.** JsSIP applies an offer that it has refused with 491. The browser rolls its own offer back for that, and then has none for our answer.

**Fix.** The same mistake mends it. Before we answer a browser's crossed offer, we send a re-INVITE without SDP. JsSIP refuses that too, and yet has the browser make an offer, which our answer then fits. Any other end only refuses it.

**Guessed wrongly.** [The first reading](../outside-check-of-browsers.md) was that nothing the server sends could help. It looked only at responses.

**Rejected.** Asking by UPDATE after a takeover. The specification wants a re-INVITE, and transfers and fixed addresses need one anyway.

**Test.** `TestBrowserWhoseHoldCrossesTheHeirsReinvite`, in Chromium and Firefox, and `TestABrowserWhoseOfferWasCrossedIsAskedForAnotherBeforeItsAnswer`.

**Cost.** A crossed hold takes one more round trip, and that re-INVITE is against RFC 3261 §14.1. The crossing is not saved, so a stock page can still lose its call if the server dies within that round trip.
