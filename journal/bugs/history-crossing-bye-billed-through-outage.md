# A party that hung up in an outage is billed to its end, with no doubt, if it takes no OPTIONS and accepts a BYE that crosses its own

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** about half of the calls are billed until the phone's BYE, 15 s too long, with a `doubt_ms` of 0.

**Cause:** Watch.Cleared (internal/call/liveness/inquiry.go) takes the 200 to our BYE as proof that the end was there until GoneBy, even for an end that is out of touch and whose audio has stopped. awaitsBye then finds nothing at stake, so the record is written before the next copy of the end's own BYE, which comes within 4 s.

**Fix.** An end that is out of touch proves nothing by accepting our BYE until its own would have come. If its own could have been lost for good and its audio had stopped, it is billed to its last packet, with a doubt.

**Test.** `TestEndThatAcceptsOurByeAfterAnOutageMayHaveLeftInThat`, and [the script](../../test/repro/history-crossing-bye-billed-through-outage).

**Cost.** Such a record waits for up to 8.5 s after the fault. Below level 3, a handover in that wait gives a short bill with a doubt.

**What failed.** My first version did not store that the BYE was accepted, and drain seed 34 was then 7.7 s short.
