# A passed header showed a hidden caller

**Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it showed.** With Remote-Party-ID in `pass_headers`, a phone got an anonymous From, and beside it the caller's number and name.

**Cause.** Listed headers were copied whatever the caller had asked.

**Fix.** If a request hides anybody, a value is dropped when it has any SIP or tel address, the last seven digits of a hidden number or a hidden name, in any punctuation and case or in hexadecimal. A value that is itself marked private is always dropped.
Refusing known headers in the setting would miss a carrier's own, such as X-Billing. Dropping every header of a hidden caller would lose a contact centre's case numbers. A number in some other encoding still passes, since nothing tells it from such data.
A tester of this fix found four more ways: a number at `anonymous.invalid`, a name in hexadecimal, and the public number of a phone with `withhold` that calls or forwards. The first two were slips. The others are known only to the directory, so they are checked for each callee (`test/repro/field-passed-headers-still-show-hidden-party`, `TestNoPassedHeaderShowsTheNumberOfAPhoneThatWithholdsIt`).
A second tester found that such a phone's provisioned name still passed (`test/repro/field-passed-header-shows-hidden-phones-name`).

**Test.** `TestNoPassedHeaderShowsAHiddenParty`. The script is `test/repro/field-passed-header-shows-hidden-caller`.
