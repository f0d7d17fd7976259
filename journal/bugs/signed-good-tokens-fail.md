# Good signatures failed or went unchecked, and ours had no `Date`

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** A number of ten digits or with a routing prefix gave `wrong_number`. A token after a comma was `unsigned`, and a compact one `malformed`. An anonymous caller's was never checked.

**Cause.** Numbers were compared as text, a header was taken for one token, and an anonymous caller was compared by the word in its From.

**Fix.** Headers are read as lists. A token's number may lack the 1 or have a prefix, unless it is valid as it stands: a token for +65 6234 5678 in Singapore must not pass for +1 656 234 5678. An anonymous caller is compared by its asserted number, and phones still get no verdict for it. Our INVITE has the signature's time in `Date`.

**Test.** `TestNumbersAreComparedHoweverTheyAreWritten`, `TestATokenIsFoundBesideOtherKinds`, `TestAHiddenCallerIsVerifiedByItsAssertedNumber` and `TestASignedInviteHasTheDateOfItsSignature`.

**Cost.** A signed INVITE has 37 more bytes.
