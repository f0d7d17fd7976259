# A mobile that wakes and registers with a changed pn-prid is never rung

**Fixed.**

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** the REGISTER gets 200 and replaces the binding, but the app never rings. The caller waits 15 s and gets 480.

**Cause:** dialler.ringWoken (internal/call/sleepers.go) knows the mobile only by its push parameters, not by the contact's Device.

**Fix.** An app of the extension that registers with an unknown token during the wait is rung. It ends the wait if the old token has gone.

**Test.** `TestMobileThatWakesWithANewTokenIsRung`, and [the script](../../test/repro/push-new-token-never-rung).

**Cost.** None.
