# A deleted person's message was listed under a successor's name

**Found by** a model that used the page in a real browser, and had written none of the code.

**How it showed.** The operator's list showed whoever had that extension now.

**Cause.** The page ignored the API's `former`.

**Fix.** Such a message is listed as for a closed mailbox.

**Test.** The case "a closed mailbox" of `TestThePageShowsWhatIsTrue`.
