# A tenant's long opening hours hung a server

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** One call to groups with 1 MB of hours each stopped the call loop.

**Cause.** A period had no limit, and was parsed again for each target.

**Fix.** Periods are bounded, and the work ends with a refusal.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** Longer hours are refused.
