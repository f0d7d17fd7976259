# `dial_extensions` lets an outside caller into an internal meeting, and through a panic button to the emergency service

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** the first caller is in the meeting and hears it. The second is put through to 911 on the tenant's trunk, exempt from every limit.

**Cause.** internal/call/menu/menu.go, choose takes every kind of extension but parking, and does not ask routing.IsEmergency.

**Fix.** An entry reaches only a phone, a group or a menu, as the manual said. `routing.MayReachEmergency` follows every member, forward, closing time, `no_input` and overflow. Orders, `*72`, call-backs, queues' agents and `dial_extensions` all ask it, and a placed call asks again when its phone answers.

**Test.** `TestAMenuLetsNobodyEnterARoom` and `TestNoOrderCodeOrEntryLeadsToAnEmergencyNumber`. [The script](../../test/repro/office-menu-lets-outsider-into-room) has the steps.

**Cost.** A room or a queue that callers are to reach from a menu needs a key.
