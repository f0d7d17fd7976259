# A pause is refused for a caller who waits in the tenant's queue, if that caller is another tenant's phone

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** 409, "the tenant has no end in the call".

**Cause, as read in the code:** internal/call/recorders.go obey asks for a leg of the tenant, and does not count the tenant's script.

**Test.** [The script](../../test/repro/centre-waiting-call-cannot-be-paused) has the steps, and is expected to fail.
