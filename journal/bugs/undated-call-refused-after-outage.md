# A carrier's new call on TCP or TLS gets 503 as an outage ends

**Open** for an INVITE without a Date, and fixed for one that has it.

**Who found it.** It is a known cost of [the fix for INVITEs that TCP had held back](history-old-invite-rings-over-tcp.md).

**How it shows.** A call that is placed in the last 3 s of an outage, or in the second after it, gets 503 with `Retry-After: 0`.

**Cause.** The carrier's kernel holds back all that it is given in an outage, and TCP stamps a segment only when it leaves. Write the same INVITE 20 s earlier and give it up, and the server gets the same segments at the same times. So any rule that rings the new call also rings the abandoned one.

**What is fixed.** An INVITE on a connection is no older than its `Date`, unless that is over a second in the future. `TestACarriersInviteIsNoOlderThanItsDate` failed without that. A carrier whose clock is ahead by about as long as its INVITE was held has that call rung.

**Test.** `go test -tags open ./internal/server/edge -run TestACarriersNewCallWithoutADateRingsJustAfterAnOutage` is expected to fail.
