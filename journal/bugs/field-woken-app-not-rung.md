# A mobile that is woken for a call, and registers with a changed push token, is not rung

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** it gets 200, but no INVITE. The caller hears ringing for 15 s, and then gets 480.

**Cause, as read in the code:** internal/call/sleepers.go, ringWoken and mustWake know the device only by its three push parameters, which must all be unchanged.

**Test.** [The script](../../test/repro/field-woken-app-not-rung) has the steps, and is expected to fail.
