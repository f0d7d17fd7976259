# An outside agent whose number is another tenant's is offered a caller while it talks to a phone of the queue's tenant

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The agent is `idle`, and is rung.

**Cause, as read in the code:** internal/call/dial.go huntLegs.add occupies only a leg's own Number, and a leg to another tenant's phone has none.

**Test.** [The script](../../test/repro/centre-hosted-agent-rung-while-busy) has the steps, and is expected to fail.
