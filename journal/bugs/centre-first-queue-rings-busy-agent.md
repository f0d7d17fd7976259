# An agent whose call began before its tenant's first queue was added counts as idle, and is offered callers in the middle of that call

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The agent's state is `idle`, and its phone rings.

**Cause, as read in the code:** internal/call/agents.go occupy looks at HasQueues only when the leg is added.

**Test.** [The script](../../test/repro/centre-first-queue-rings-busy-agent) has the steps, and is expected to fail.
