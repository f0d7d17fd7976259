# A tenant's token, within its limit on requests, fills every server with placed calls in a minute. All other tenants then get 503

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** acme has 4,000 ringing calls at each server, and beta's calls get 503 although the cluster is idle. On crowded cores a run can miss.

**Cause:** server/edge/ordered.go and placing.go compare only the server's total with its `max_calls`; no limit of a tenant counts a call that has no carrier's leg.

**Fix.** In a cluster with several tenants, the last tenth of a server's room is closed to a tenant that has over half of it. That holds for INVITEs, orders and call-backs alike. A limit on placed calls alone would have left phones free to do the same.

**Test.** `TestOneTenantsPlacedCallsLeaveRoomForAnothers`, and [the script](../../test/repro/api-tenants-placed-calls-fill-cluster).

**Cost.** One tenant among several gets 90% of `max_calls`. In that last tenth, each new call counts the server's calls.
