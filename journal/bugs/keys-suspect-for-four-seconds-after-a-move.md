# After a planned move, keys could be asked for again for 4 s in place of 3

**Fixed.**

**Who found it.** The real phones' test of menus, in one run on busy cores. An entry that began 3.5 s after an address had gone home rang nobody. 48 further runs passed, and the phones' sound was not kept, so this cause is inferred.

**How it showed.** A unit test gives a doubt of 4 s whenever the two holders' reports do not meet.

**Cause.** The call [waits up to a second](office-drain-spoils-sound-entry.md) for the last holder's report, and began the 3 s only when it gave that up.

**Fix.** They begin at the new holder's first report.

**Test.** `TestTheWaitForTheLastHolderDoesNotLengthenTheDoubt`, which failed without the fix.
