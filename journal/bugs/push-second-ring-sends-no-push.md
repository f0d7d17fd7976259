# A call that comes back to a mobile which has gone to sleep again sends it no push

**Fixed.**

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** when the call reaches the mobile's extension there is no second push. The INVITE goes to its closed connection, and it never rings.

**Cause:** dialler.mustWake (internal/call/sleepers.go) keeps a mobile that was rung once as awake for the rest of the hunt.

**Fix.** A mobile counts as awake only for the branch of the hunt that woke it.

**Test.** `TestMobileIsPushedEachTimeThatAHuntComesToIt`, and [the script](../../test/repro/push-second-ring-sends-no-push).

**Cost.** An app that is still awake must register once more.
