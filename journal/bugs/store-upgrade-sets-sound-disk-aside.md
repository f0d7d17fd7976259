# An upgrade from 1bec263 set a sound disk aside

**Found by** a model that tried it as a lead.

**How it showed.** Three members of 1bec263 ran as separate processes, and one was started again with the newer build. It served nothing for 20 s, set its root aside, and rejoined as a learner. Nothing was lost.

**Cause.** [The tally](store-copied-flaw-outvotes-sound-disk.md) changed the sum in a digest and kept the request's path. Neither build could read the other's answer, and a member that cannot compare for 20 s takes itself for damaged.

**Fix.** The new digest has a path of its own. Each build then takes the other for one that gives no digests, as c33e5c9 is, and both already allow for that.

**Test.** `TestAnEarlierKindOfDigestIsUnknown`. The three members were also upgraded one at a time and rolled back, 22 s apart. Each served within 0.5 s, and kept its disk.

**Cost.** During such an upgrade a member compares only with those of its own build.
