# A call that is placed as an outage of 30 s begins gets an empty record, then 503 for a minute more, and then a second record

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** A record with the call's id, no tenant, no numbers, `started_at` in the year 1 and the cause `server_lost`. The order gets 503 for 64 s after the outage, while others work. It is then carried out, and the call's real record has another id than the API gave.

**Cause:** internal/server/edge/ordered.go Place takes the order while the server is suspended. internal/server/owner/outages.go Resume then puts Resumed ahead of Placed, and internal/call/faults.go resumed ends a call that has not begun, without the order's note.

**Fix.** Every call now begins in `Owner.create`, with a deadline for its first save, and its first event stays ahead of an outage's. Orders and call-backs both pass `Edge.Begin`, which refuses them on a server that is suspended, stalled, draining or full. A panic in the first step of such a call drops it, where the server had gone on to read an INVITE that did not exist.

**Test.** `TestCallThatIsPlacedAsAnOutageBeginsNeitherRingsLateNorLeavesAnEmptyRecord`, `TestPlantedPanicInAPlacedCallsFirstStepSparesTheServer`, and [the script](../../test/repro/centre-order-in-outage-gives-empty-record).

**Cost.** Call-backs wait while the oldest server, which places them, is full.
