# A rung tenant's pause did not bind the caller's tenant once a room took the call

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The caller's tenant recorded all that was said in the room.

**Cause.** Only a leg of the pausing tenant counted as its answer.

**Fix.** Its room, queue, menu or mailbox counts too.

**Test.** `TestThePauseOfATenantThatIsOnlyRungBindsOthersOnceItsRoomAnswers`. [The script](../../test/repro/centre-rung-tenants-pause-lost-in-room) has the steps.

**Cost.** None.
