# A phone on another's NAT port got its calls until it registered

**Fixed.**

**Who found it.** The model that fixed [the lamps' part](phones-lamps-go-to-next-phone-on-nat-port.md), and took this for unknowable.

**How it showed.** A NAT restarts, and gives one phone's port to another, which need not register for an hour. That phone got the first one's INVITEs and lamps.

**Cause.** Only a REGISTER with another address in its Via was taken for a sign, and even then the bindings waited up to a second for the sweep.

**Fix.** A weaker sign now has the registrar send OPTIONS to the earlier contact. Such a sign is any request of another extension with another private address. If the answer has the stranger's Contact, the bindings end and the lamps stop. An ousted binding is removed at once.

**Rejected.** Acting on the weaker sign alone would let a forged datagram unregister a phone, and would unregister the phones behind a proxy that passes on each one's User-Agent. A 404 to the OPTIONS is no proof, since a PBX may give that for its own contact.

**Guessed wrongly.** At first a new line with the same Via and another User-Agent was a sign too. That [unregistered the phones behind a gateway](phones-new-line-ousts-proxys-phones.md), and was undone.

**Test.** `TestAPhoneThatAnswersOnAnothersPortEndsItsBindingsUnregistered` and `TestAnOustedBindingDoesNotWaitForTheSweep`. The script is `test/repro/unregistered-phone-gets-anothers-calls`. No real phone was tried.

**Cost.** A doubted port gets up to four OPTIONS in 8 s.

**What is left.** [A phone that shows no sign](silent-phone-on-anothers-nat-port.md). An heir does not know what the OPTIONS found, so it may send each of the old lamps once, until the newcomer's 481.
