# A malformed parameter is dropped

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** With `?tenant=Top10%` unescaped, a list had the phones of every tenant, and DELETE of a route removed the general route in place of the tenant's. Both got 200.

**Cause.** `operation/admin/router.go` never checks the query with `url.ParseQuery`, and a value that does not decode is read as empty.

**Fix.** Every operation now refuses a query that does not decode, with 400.

**Test.** `TestAQueryThatDoesNotDecodeIsRefused`, and `test/repro/api-malformed-parameter-is-dropped`.

**Cost.** A program that sends a bare `%` or `;` in a query must escape it.
