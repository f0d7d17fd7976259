# If `max_wait_s` is no longer than `ring_s`, an agent who is away from its desk gets every offer, and all callers overflow past idle agents

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** Each rings the absent agent for the full 15 s, with `agent.missed`, and overflows. The other agent is never rung.

**Cause, as read in the code:** internal/call/queue/caller.go Caller.Next looks at the limit before the offer's outcome, and so leaves without Hint.miss.

**Test.** [The script](../../test/repro/centre-absent-agent-takes-every-offer) has the steps, and is expected to fail.
