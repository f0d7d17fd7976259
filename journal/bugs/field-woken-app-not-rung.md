# A mobile that is woken for a call, and registers with a changed push token, is not rung

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** it gets 200, but no INVITE. The caller hears ringing for 15 s, and then gets 480.

**Cause:** internal/call/sleepers.go, ringWoken and mustWake know the device only by its three push parameters, which must all be unchanged.

**Fix.** An app of the extension that registers with an unknown token during the wait is rung. It ends the wait if the old token has gone.

**Test.** `TestMobileThatWakesWithANewTokenIsRung`, and [the script](../../test/repro/field-woken-app-not-rung).

**Cost.** None.
