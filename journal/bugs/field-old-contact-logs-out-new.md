# Removing an old Contact logged out the new one

**Fixed.**

**How it showed.** A phone with `+sip.instance` registered a new Contact, and then removed its old one. It got 200 for both, and no call rang it.

**Cause.** A removal took the binding of its instance, whatever its URI.

**Fix.** A removal takes only a binding with an equivalent URI (RFC 3261 §19.1.4), unless both have a `reg-id`. It also works without the instance, under the binding's own Call-ID.

**Rejected.** Comparing the URIs as text would leave an app registered that logs out without its push parameters. Binding by URI alone, as RFC 3261 does, would ring a phone that has moved at its old address too.

**Test.** `TestARemovalTakesOnlyTheContactThatItNames` and `TestWhichURIsAreTheSame`. The script is `test/repro/field-old-contact-logs-out-new`.
