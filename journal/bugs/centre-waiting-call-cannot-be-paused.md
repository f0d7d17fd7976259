# A pause is refused for a caller who waits in the tenant's queue, if that caller is another tenant's phone

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** 409, "the tenant has no end in the call".

**Cause.** internal/call/recorders.go obey asks for a leg of the tenant, and does not count the tenant's script.

**Fix.** A tenant whose queue or menu has the caller may give orders for the recording.

**Test.** `TestAnotherTenantsPhoneCanBePausedWhileItWaits`. [The script](../../test/repro/centre-waiting-call-cannot-be-paused) has the steps.
