# A tenant's token places and transfers calls to the emergency service, through a speed dial or a panic group

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** Each is answered 200, and the carrier gets an INVITE to 911 with `Priority: emergency`.

**Cause.** internal/call/placed.go MayBeOrdered looks only at the first target's Emergency, and not at routing.IsEmergency.

**Fix.** `routing.MayReachEmergency` follows every member, forward, closing time, `no_input` and overflow. Orders, `*72`, call-backs, queues' agents and `dial_extensions` all ask it, and a placed call asks again when its phone answers. `routing.IsEmergency` was not enough, since it sees only what rings at once.

**Test.** `TestNoOrderCodeOrEntryLeadsToAnEmergencyNumber` and `TestAQueueRingsNoNumberThatLeadsToAnEmergencyNumber`. [The script](../../test/repro/centre-api-reaches-emergency-service) has the steps.

**Cost.** An extension that could lead there only at night or when it is busy is refused at all times.
