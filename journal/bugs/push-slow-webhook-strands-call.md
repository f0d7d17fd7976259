# After a slow webhook, a mobile that wakes on a new connection is never rung

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** at 5 s the INVITE goes down the old connection, as the manual says. The REGISTER at 6 s replaces that binding, but the call no longer looks. The app never rings.

**Cause, as read in the code:** dialler.ringWoken (internal/call/sleepers.go) ends the wait when the push fails, and Path.Check (internal/call/path/path.go) does not look for a phone whose connection takes bytes.

**Test.** [The script](../../test/repro/push-slow-webhook-strands-call) has the steps, and is expected to fail.
