# With fixed addresses, a request can reach an end after a newer one

**Found by** seeds 330265 and 9702598 of the simulation.

**How it shows.** A call gives a request up and sends a newer one from another service address, as when a fixed address has just returned. The older one is still on its way to its own holder, and leaves after the newer.
The end refuses it with 500, and the call no longer waits for it. No call was lost in either seed.

**Cause.** Requests keep their order only on the way to one holder.

**What was tried.** Nothing was built. The owner would have to hear from the first holder that it has sent or dropped the older request, before it sends from another address. That holder may be the one that is lost.

**Test.** `go test ./internal/sim -run 'TestSeeds$' -first 9702598 -seeds 1`, for as long as no change makes that seed play differently.
