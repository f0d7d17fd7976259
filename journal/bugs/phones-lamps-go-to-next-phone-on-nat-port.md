# Busy lamps went to the next phone on a NAT's port

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** A phone was switched off, and its NAT gave the port to another tenant's phone. That one was sent the first tenant's lamps, with callers' names.

**Cause.** Only bindings ended when another device took a port. Subscriptions last up to an hour, and so can outlive the binding too.

**Fix.** A subscription stores the private address in its Via. The lamps learn from the registrar, and from each SUBSCRIBE, which device has a flow, and send nothing on one that another device has. The phone is looked for as if it were silent, so one that has merely got a new port keeps its lamps. An heir learns the same from the bindings that it inherits.

**Test.** `TestLampsDoNotGoToTheNextPhoneOnANATsPort`, and `TestAPhoneThatGetsAnothersPortEndsItsBindings` for the registrar's part. The script is `test/repro/phones-lamps-go-to-next-phone-on-nat-port`.

**Cost.** One more field in a stored subscription. One that the last release stored is protected from its next refresh on.

**What was left.** [A phone that has yet to register, or has the same address in its Via](unregistered-phone-gets-anothers-calls.md).
