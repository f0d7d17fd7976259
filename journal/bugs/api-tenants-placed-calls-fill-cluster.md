# A tenant's token, within its limit on requests, fills every server with placed calls in a minute. All other tenants then get 503

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** acme has 4,000 ringing calls at each server, and beta's calls get 503 although the cluster is idle. On crowded cores a run can miss.

**Cause, as read in the code:** server/edge/ordered.go and placing.go compare only the server's total with its `max_calls`; no limit of a tenant counts a call that has no carrier's leg.

**Test.** [The script](../../test/repro/api-tenants-placed-calls-fill-cluster) has the steps, and is expected to fail.
