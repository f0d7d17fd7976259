# A party that hung up in an outage is billed to its end, with no doubt, if it takes no OPTIONS and accepts a BYE that crosses its own

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** about half of the calls are billed until the phone's BYE, 15 s too long, with a `doubt_ms` of 0.

**Cause, as read in the code:** Watch.Cleared (internal/call/liveness/inquiry.go) takes the 200 to our BYE as proof that the end was there until GoneBy, even for an end that is out of touch and whose audio has stopped. awaitsBye then finds nothing at stake, so the record is written before the next copy of the end's own BYE, which comes within 4 s.

**Test.** [The script](../../test/repro/history-crossing-bye-billed-through-outage) has the steps, and is expected to fail.
