# A large import never ended beside small changes

**Found by** a model that tested the API and had written none of the code.

**How it showed.** An import of 60,000 phones never ends while small changes come through another node, and its node refuses every write meanwhile.

**Cause.** provision/apply.go, Apply starts from the beginning whenever any other change came first, so a slow change always loses to quick ones; it holds the node's `writing` turn throughout, for up to 10 minutes.

**Fix.** A change that has been overtaken once takes precedence. It renews a key in the store twice a second, and no other change begins while the key is fresh. Only progress depends on the key, so a build that does not know it stays correct.

**Test.** `TestASlowChangeEndsBesideQuickOnes` and `TestAChangeThatDiesWithPrecedenceHoldsOthersUpBriefly`. The script is `test/repro/api-import-starved-by-small-changes`.

**Cost and what failed.** Each change costs one more read. Small changes wait while a large one has precedence, and for 3 s if its node dies. Merging the large change's chunks into the newer version was rejected, since its checks would have to run again anyway.
