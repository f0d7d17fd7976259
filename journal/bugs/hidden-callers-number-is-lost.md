# The operator could not name a hidden caller later

**Fixed.**

**Who found it.** The model that listed [the manual's exceptions](../exceptions.md).

**How it showed.** The record said `anonymous`. The number that the carrier had given was only in one server's trace, so a malicious call could not be traced without HEP.

**Cause.** A tenant can read its records, and they had no part for the operator alone.

**Fix.** From level 3 the record has `hidden_from`. Every listing for one tenant leaves it out, at the place that already removes other tenants' legs. So do the webhook and PostgreSQL, whose readers may show whole records to tenants.

**Test.** `TestAHiddenCallersNumberIsRecordedForTheOperatorAlone` and `TestNoListingForATenantHasAHiddenNumber`.

**Cost.** Members' disks and backups now hold such numbers, and a token for all tenants can read them.
