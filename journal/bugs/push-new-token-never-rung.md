# A mobile that wakes and registers with a changed pn-prid is never rung

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** the REGISTER gets 200 and replaces the binding, but the app never rings. The caller waits 15 s and gets 480.

**Cause, as read in the code:** dialler.ringWoken (internal/call/sleepers.go) knows the mobile only by its push parameters, not by the contact's Device.

**Test.** [The script](../../test/repro/push-new-token-never-rung) has the steps, and is expected to fail.
