# A new phone at a deleted agent's extension is logged out, as that agent was, and its queue never rings it

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** the new agent has the status "out", and the customer waits while the phone is registered and idle.

**Cause, as read in the code:** the status is a note under the tenant and extension (call/queue/login.go), which only a login or the tenant's deletion removes.

**Test.** [The script](../../test/repro/api-new-agent-inherits-logout) has the steps, and is expected to fail.
