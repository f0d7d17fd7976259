# A route's prefix such as `1212` was accepted without its plus

**Fixed.**

**Who found it.** The model that [refused a bare country code](../reading-numbers.md), and left this.

**How it showed.** The route was taken for one to short numbers, so New York's calls took another trunk or got 404.

**Cause.** Only a prefix that was exactly a tenant's country code was refused.

**Fix.** A new prefix is also refused if it replaces the same digits with a plus, or begins with the country code of all the tenants that it serves.

**Guessed wrongly.** An earlier attempt held that any refusal would also bar a true short number. Giving both forms a route says that it is meant.

**Test.** `TestALongerPrefixThatHasLostItsPlusIsRefused`.

**Cost.** A new route for `1411` in North America needs one for `+1411` beside it. Stored routes and backups are not checked.
