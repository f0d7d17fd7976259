# A second account's calls were booked on the first

**Fixed.**

**How it showed.** Two trunks registered at one host. The carrier dropped `;trunk=` from the Contact, so all calls counted against the first trunk.

**Cause.** Only that parameter told trunks with the same source apart.

**Fix.** Among the trunks whose addresses include the source, the account's user decides next: in the Request-URI, and then in To. After that come the closer address, and the trunk's domain in To or From.

**Choices.** The user outweighs the address, since a carrier may send any account's call from any of its hosts. A feature server is exempt, because it may dial a number that is also an account's name. The user does not spare a phone at the same address its challenge.

**Test.** `TestAccountsAtOneCarrierAreToldApart`. The script is `test/repro/field-second-account-taken-for-first`.
