# A mobile's lamp stayed idle while it was being woken

**Fixed.**

**Who found it.** A model that tested the fresh fixes and had written none of them.

**How it showed.** A pickup worked, but no NOTIFY told of the call.

**Cause.** Lamps wait for a ringing phone's tag, which a sleeping mobile never gives. [The first fix](mobile-waking-cannot-be-picked-up.md) had tested only the pickup.

**Fix.** They wait only for a phone that has been sent an INVITE.

**Test.** `TestALampShowsAMobileThatIsBeingWoken`
