# A tenant's token places and transfers calls to the emergency service, through a speed dial or a panic group

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** Each is answered 200, and the carrier gets an INVITE to 911 with `Priority: emergency`.

**Cause, as read in the code:** internal/call/placed.go MayBeOrdered looks only at the first target's Emergency, and not at routing.IsEmergency.

**Test.** [The script](../../test/repro/centre-api-reaches-emergency-service) has the steps, and is expected to fail.
