# A forward asserts a hidden caller's number without `Privacy: id` if the carrier's From says "private" or "blocked"

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a carrier brings a signed call whose From is sip:private@, with the number only in the token. The number that it dials forwards to another trunk. With --control From is sip:anonymous@. The result: the forward has the real number in P-Asserted-Identity and no Privacy, which tells the next carrier to show it. ca0c8924 asserted sip:private@.

**Cause:** signatureIn (internal/call/signing.go) takes the token's number for any From without a digit, but presentation.identity (callerid.go) adds Privacy only for the few words that count as withheld.

**Fix.** A signed number goes out with `Privacy: id` whenever the caller shows no number. The fix for [hidden callers](signed-hidden-caller-mishandled.md) had caused this bug, which no release had.

**Test.** `TestAHiddenCallersForwardAssertsTheNumberInItsToken`. [The script](../../test/repro/signed-forward-asserts-private-callers-number) has the steps.
