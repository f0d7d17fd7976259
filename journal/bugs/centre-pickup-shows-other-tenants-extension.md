# A queue's record and events name another tenant's extension as the agent, and a namesake agent is put in wrap-up

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** acme's token reads bureau's extension as `queues[].agent` and in `agent.answered`, so the call is credited to acme's own agent of that extension. That agent, who had no call, is then in `wrap_up` and is not rung, while the outside agent gets no wrap-up.

**Cause.** internal/call/queued.go agentAnswered takes the picker's extension without looking at its tenant.

**Fix.** A picker answers on the branch of the leg that it picks up. One of another tenant counts as the agent for whom that branch was rung.

**Test.** `TestAPickerAtAnotherTenantCountsAsTheListedAgent`. [The script](../../test/repro/centre-pickup-shows-other-tenants-extension) has the steps.
