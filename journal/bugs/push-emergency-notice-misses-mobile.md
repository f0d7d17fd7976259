# A sleeping mobile in emergency_notify is never told of an emergency call

**Fixed.**

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** the webhook gets no push. The MESSAGE waits for the closed connection for 32 s, and is then dropped.

**Cause:** alarm.located (internal/call/alarm.go) does not look at a contact's LastAwake. Only dialler.dialPhone does.

**Fix.** The alarm pushes a sleeping mobile as a hunt does, and sends the MESSAGE once that has registered. If it does not, its last connection is tried just before the alarm ends.

**Test.** `TestAlarmWakesAMobileAndTellsEachDeviceOnce`, and [the script](../../test/repro/push-emergency-notice-misses-mobile).

**Cost.** After a takeover below level 3, a desk phone may be told twice while a mobile of its extension is still awaited.
