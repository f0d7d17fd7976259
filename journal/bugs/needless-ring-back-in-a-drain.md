# A phone whose transfer had failed was rung back

**Found by** the simulation, in one of about 160,000 usual seeds.

**How it shows.** A phone confirms the NOTIFY which says that its transfer has failed, and so still has its call. It is rung back all the same.

**Cause.** The NOTIFY's 200 was saved only after 250 ms. The owner was draining, had nobody to hand the call to, and stopped 45 ms after it. Its heir took the phone for unaware.

**Fix.** That 200 is saved at once, which costs no more writes than before.

**Test.** Seed 19002214 in `TestSeedsThatOnceFailed`.
