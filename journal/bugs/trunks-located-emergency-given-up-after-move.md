# An emergency call gave up its only host after 4 s, just after a move

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** The trunk's server had been killed, the call had a location document, and the host took 5 s to respond. The caller got 503.

**Cause.** A silent host is kept only if its attempt counts as tried, and that of a last resort was never noted. It had no time limit until [the fix for fragments](emergency-invite-lost-as-fragments.md) gave it one.

**Fix.** That fix is undone.

**Test.** `TestEmergencyCallKeepsASilentHostThatIsTriedAgainAfterAMove`, and `test/repro/trunks-located-emergency-given-up-after-move`.

**Cost.** None.
