# An offer could reuse the number of a browser's redundant audio

**Fixed.**

**Who found it.** A model that [checked the browsers' code](../outside-check-of-browsers.md), and had written none of it.

**How it showed.** Chromium offers `red` under 63. In a trial with two bare connections, a later offer of DTMF under 63 made its `setLocalDescription` fail, and one under 62 did not. We would make such an offer after a transfer to an end that uses 63.

**Cause.** The parser drops `red`, so `Codecs.ClearOf` did not know that its number was taken.

**Fix.** The description keeps that number.

**Test.** `TestAnOfferKeepsClearOfTheNumberOfABrowsersRedundantAudio`.

**Cost.** Three bytes in a browser's stored call, from level 3 on. Below that an heir does not know the number.
