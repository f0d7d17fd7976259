# An agent whose call began before its tenant's first queue was added counts as idle, and is offered callers in the middle of that call

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The agent's state is `idle`, and its phone rings.

**Cause.** internal/call/agents.go occupy looks at HasQueues only when the leg is added.

**Fix.** A leg looks again with each report of its anchor. Marking every leg of every tenant was rejected, since it would add a save to calls that have nothing to do with queues.

**Test.** `TestAnAgentIsBusyInAnyCall`. [The script](../../test/repro/centre-first-queue-rings-busy-agent) has the steps.

**Cost.** For up to 5 s after the first queue is added, such an agent can still be rung.
