# A new line behind a gateway unregistered the phones of other makes there

**Fixed.**

**Who found it.** A model that tested [a fresh fix](unregistered-phone-gets-anothers-calls.md) and had written none of it.

**How it showed.** A gateway registered a line of its own, and answered OPTIONS itself. Its phones' bindings were removed.

**Cause.** An answer with a new line's User-Agent was taken for proof of another device, which is just what such a gateway gives.

**Fix.** That rule is undone. No narrower one tells the two apart, and it lost registrations in plain use.

**Test.** `TestAGatewaysOwnLineLeavesItsPhonesRegistered`. The script is `test/repro/phones-new-line-ousts-proxys-phones`.
