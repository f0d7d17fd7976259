# A sleeping mobile in emergency_notify is never told of an emergency call

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** the webhook gets no push. The MESSAGE waits for the closed connection for 32 s, and is then dropped.

**Cause, as read in the code:** alarm.located (internal/call/alarm.go) does not look at a contact's LastAwake. Only dialler.dialPhone does.

**Test.** [The script](../../test/repro/push-emergency-notice-misses-mobile) has the steps, and is expected to fail.
