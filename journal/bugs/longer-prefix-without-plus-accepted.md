# A route's prefix such as `1212` was accepted without its plus

**Fixed.**

**Who found it.** The model that [refused a bare country code](../reading-numbers.md), and left this.

**How it showed.** The route was taken for one to short numbers, so New York's calls took another trunk or got 404.

**Cause.** Only a prefix that was exactly a tenant's country code was refused.

**Fix.** A new prefix is also refused if it replaces the same digits with a plus, or begins with the country code of a tenant that it serves. The code 1 counts only if all those tenants have it, since 118 is a true short number elsewhere.

**Guessed wrongly.** An earlier attempt held that any refusal would also bar a true short number. Giving both forms a route says that it is meant.

**Test.** `TestALongerPrefixThatHasLostItsPlusIsRefused`.

**Cost.** A new route for `1411` in North America needs one for `+1411` beside it. Stored routes and backups are not checked.
