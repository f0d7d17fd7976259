# A carrier that answers in an outage, long before the caller gives up, has a leg with no status, no length and no doubt

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the carrier's dialog lasts 15 s, until our BYE, and its leg says 0 s with a `doubt_ms` of 0. In the control it says 15 s.

**Cause:** after an outage each server replays what it kept, and the owner's own comes first, whatever the times (Router.Resume in internal/server/router/replay.go). The CANCEL then writes the leg's line as unanswered (billing.openBill in internal/call/bill.go), and Outgoing.accepted (internal/call/leg/outgoing.go) does not mend that for a 200 which had arrived before.

**Fix.** The line of a cancelled callee stays open until its final response, if it is a carrier or rang through a fault. It is billed if it answered over 0.5 s before our CANCEL left. That also covers a CANCEL which waits for the store.

**Test.** `TestCarrierThatAnswersBeforeOurCancelLeavesIsBilled`, and [the script](../../test/repro/history-answered-carrier-leg-billed-nothing).

**Cost.** The record of such a call comes a round trip later, and at most 4.5 s. Only at level 3 does an heir go on waiting.
