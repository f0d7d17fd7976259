# A disabled spare refuses a paced call

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** A call over its trunk's `calls_per_s` gets 503 at once, and does not wait for the next second, if the route has a disabled spare. The script saw this: one call leaves, and the other two get 503 within milliseconds. Without the spare all three leave within 3 s.

**Cause.** awaitRate in internal/call/carriers.go waits only if Branch.HasMore is false, which counts any later trunk. The paced trunk's host is then in Tried although it was sent nothing, so takeLastResort (internal/call/hunt/hunt.go) passes it over. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-rate-refuses-beside-idle-spare`, which is expected to fail.
