# One foreign tenant barred the route 611

**Fixed.**

**Who found it.** A model that tested [a fresh fix](longer-prefix-without-plus-accepted.md) and had written none of it.

**How it showed.** A file with an American and an Australian tenant was refused for its route 611.

**Cause.** The prefix was held against each tenant's country code.

**Fix.** It is refused only if all the tenants that it serves have that code.

**Test.** `TestALongerPrefixThatHasLostItsPlusIsRefused`. The script is `test/repro/operator-foreign-tenant-bars-short-routes`.
