# The words of a 403 told a tenant's domain from an unknown one

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** After 10 wrong passwords at one unknown domain, every unknown domain answered "Too Many Wrong Passwords" and a tenant's "Forbidden".

**Cause.** Allowances were kept by tenant, so all unknown domains shared one.

**Fix.** An unknown domain has allowances of its own.

**Test.** `TestUnknownDomainsHaveAllowancesLikeTenants`. The script is `test/repro/phones-throttle-shows-which-domains-exist`.

**Cost.** None.
