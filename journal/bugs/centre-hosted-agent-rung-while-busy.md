# An outside agent whose number is another tenant's is offered a caller while it talks to a phone of the queue's tenant

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The agent is `idle`, and is rung.

**Cause.** internal/call/dial.go huntLegs.add occupies only a leg's own Number, and a leg to another tenant's phone has none.

**Fix.** A leg keeps busy each number by which its hunt passed from one tenant to another.

**Test.** `TestAnAgentIsBusyInAnyCall`. [The script](../../test/repro/centre-hosted-agent-rung-while-busy) has the steps.
