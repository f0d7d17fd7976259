# If `max_wait_s` is no longer than `ring_s`, an agent who is away from its desk gets every offer, and all callers overflow past idle agents

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** Each rings the absent agent for the full 15 s, with `agent.missed`, and overflows. The other agent is never rung.

**Cause.** internal/call/queue/caller.go Caller.Next looks at the limit before the offer's outcome, and so leaves without Hint.miss.

**Fix.** The write by which a caller overflows also notes the offer that has just failed.

**Test.** `TestAnOfferThatRingsUntilTheOverflowIsMissed`. [The script](../../test/repro/centre-absent-agent-takes-every-offer) has the steps.

**Cost.** An agent rests for 5 s even if the overflow cut its offer short.
