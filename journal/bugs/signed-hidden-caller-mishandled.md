# A hidden caller's good signature is not verified, and a forward can lose its signed number

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested signed calls and had written none of it.

**How it showed:** the record says wrong_number. The forward has the Identity, but "P-Asserted-Identity: <sip:anonymous@...>", so the next verifier must fail it, and the carrier is asserted no number at all.

**Cause, as read in the code:** signatureIn (internal/call/signing.go) takes the signed number from P-Asserted-Identity or else From, never from the token or Remote-Party-ID, and presentation.identity (callerid.go) asserts whatever that gave.

**Test.** [The script](../../test/repro/signed-hidden-caller-mishandled) has the steps, and is expected to fail.
