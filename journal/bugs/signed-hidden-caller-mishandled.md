# A hidden caller's good signature is not verified, and a forward can lose its signed number

**Fixed.**

**Who found it.** A model that tested signed calls and had written none of it.

**How it showed.** the record says wrong_number. The forward has the Identity, but "P-Asserted-Identity: <sip:anonymous@...>", so the next verifier must fail it, and the carrier is asserted no number at all.

**Cause.** signatureIn (internal/call/signing.go) takes the signed number from P-Asserted-Identity or else From, never from the token or Remote-Party-ID, and presentation.identity (callerid.go) asserts whatever that gave.

**Fix.** Where neither `P-Asserted-Identity` nor From has a number, the token's is asserted. The record says `forwarded`, and never `passed`, since the number shown is not the signed one.

**Test.** `TestAHiddenCallersForwardAssertsTheNumberInItsToken`. [The script](../../test/repro/signed-hidden-caller-mishandled) has the steps.
