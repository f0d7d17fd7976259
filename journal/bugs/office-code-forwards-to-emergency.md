# `*72` and the API accept an extension that leads straight to 911, so every later caller is sent to the emergency service

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** both forwards are confirmed and stored, and each customer's call goes to 911. The order gets 200, and calls 911 too.

**Cause.** internal/call/codes/codes.go, forwardTo and internal/call/placed.go, MayBeOrdered read target.Emergency of the first step alone, where admission uses routing.IsEmergency.

**Fix.** `routing.MayReachEmergency` follows every member, forward, closing time, `no_input` and overflow. Orders, `*72`, call-backs, queues' agents and `dial_extensions` all ask it, and a placed call asks again when its phone answers.

**Test.** `TestNoOrderCodeOrEntryLeadsToAnEmergencyNumber`. [The script](../../test/repro/office-code-forwards-to-emergency) has the steps.

**Cost.** An extension that could lead there only at night or when it is busy is refused at all times.
