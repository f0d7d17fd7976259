# The limits on replacements ignored the room that other servers had

**Fixed.**

**Who found it.** A model that read the journal, and had written none of it.

**How it showed.** If three of seven servers were starved, none was replaced. A second server whose call loop hung waited for 30 s after the first.

**Cause.** The view had no server's load, and a request to be replaced did not say whether a loop hung or the store was slow.

**Fix.** A renewal says that a loop hangs, and the grantors pass that on. Such a server is fenced whoever else asks, for up to a third of the servers, or two, in 30 s. More than that have a common cause, and a hung server still relays its audio.
A server that reports a starved one also says whether it has room. If all that report do, just under half of the servers may be set aside, one at a time.

**What failed.** Forgetting a request once its server was fenced would have fenced, one by one, servers that ask in turn because the store is congested. Raising the limit with no word of room would have brought false takeovers on a crowded host.

**Test.** `TestASecondServerThatHangsIsReplacedTooButNotAThird`, `TestAServerThatHangsIsReplacedWhileTheStoreIsCongested` and `TestAStarvedMinorityIsReplacedIfTheOthersHaveRoom`.

**Cost.** Three new fields, from level 3.
