# After a slow webhook, a mobile that wakes on a new connection is never rung

**Fixed.**

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** at 5 s the INVITE goes down the old connection, as the manual says. The REGISTER at 6 s replaces that binding, but the call no longer looks. The app never rings.

**Cause:** dialler.ringWoken (internal/call/sleepers.go) ends the wait when the push fails, and Path.Check (internal/call/path/path.go) does not look for a phone whose connection takes bytes.

**Fix.** After a failed push the call goes on looking for the rest of the 15 s, while its INVITE has no response. The same INVITE then follows the app to its new connection.

**Test.** `TestMobileThatWakesAfterItsPushHasFailedIsRungOnItsNewConnection`, and [the script](../../test/repro/push-slow-webhook-strands-call).

**Cost.** Five lookups a second in that time. An heir does not go on with them.
