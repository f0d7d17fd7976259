# A call that is placed as an outage of 30 s begins gets an empty record, then 503 for a minute more, and then a second record

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** A record with the call's id, no tenant, no numbers, `started_at` in the year 1 and the cause `server_lost`. The order gets 503 for 64 s after the outage, while others work. It is then carried out, and the call's real record has another id than the API gave.

**Cause, as read in the code:** internal/server/edge/ordered.go Place takes the order while the server is suspended. internal/server/owner/outages.go Resume then puts Resumed ahead of Placed, and internal/call/faults.go resumed ends a call that has not begun, without the order's note.

**Test.** [The script](../../test/repro/centre-order-in-outage-gives-empty-record) has the steps, and is expected to fail.
