# A call that comes back to a mobile which has gone to sleep again sends it no push

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** when the call reaches the mobile's extension there is no second push. The INVITE goes to its closed connection, and it never rings.

**Cause, as read in the code:** dialler.mustWake (internal/call/sleepers.go) keeps a mobile that was rung once as awake for the rest of the hunt.

**Test.** [The script](../../test/repro/push-second-ring-sends-no-push) has the steps, and is expected to fail.
