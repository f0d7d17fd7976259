# The narrowed promises on records and bills

The specification's promise is: "Each call produces exactly one call record. During a takeover, new calls may be refused with 503, but never double-registered or double-billed."

**N19, a refused INVITE has no record: no fix is possible.** A record that survives a crash needs a majority's write. An INVITE is refused before admission when there is no majority, or when INVITEs come faster than they can be written, so no system can record them all.
The specification sets refused calls apart, and a carrier's next try of the same call would be a second record. An INVITE that fails authentication has no tenant. A call that the store has admitted has its record, with the cause `overloaded` if it then got 503.

**N20, two records for an attended transfer or a pickup: not a narrowing.** Each has two calls, placed with two INVITEs, and each gets one record. Every dialog is billed in exactly one, which the simulation's judge checks in every run.

**N21, an INVITE that is repeated after a minute is a second call: not promised.** Its sender stops repeating it after 32 s (RFC 3261 §17.1.1.2), so a later one is a new request. One that lay in a socket or a queue is [as old as its arrival](bugs/history-old-invite-rings.md), and starts nothing.
If the network did deliver a copy so late, its caller would give no sign of the answer, and the call would be billed 0.

**N22, a bill can be short by an outage or 32 s long, and silence is billed.** The specification promises one record, and no length. The manual's 1 s is kept wherever evidence survives. A short bill has [a proof](bugs/sim-excuses.md): no server got the end's packets.
The long bill [is mended](bugs/bills-in-a-run-of-faults.md) for talking ends and for silent ones on UDP, and [is open](bugs/vanished-end-on-a-connection-billed-to-a-fault.md) for the rest. A call that lives through an outage is billed as its carrier bills it, and `silent_ms` shows the part.

**K2, one record for every call, against a lab run with none: settled for the promise.** The likely causes were [a refusal beside an admission](bugs/history-503-and-rings.md) and [a failed save](bugs/orphaned-calls.md). The manual's row reports a run from before those fixes.

**K3, no bill is too long, against 32 s: settled for the promise, but for that open bug.** The 36.6 s came from the same earlier runs.

## Three commits that narrowed the manual

| Commit | It added | Now |
|---|---|---|
| be124c8 | Several faults within seconds can give other errors. | Mended, the [rarest](bugs/short-bills-in-rare-seeds.md) last. |
| d816ef2 | A bill is short if the owner is lost within 3 s of an outage, and 2 s long for a talking end that vanishes just before its owner. | [Both](bugs/bills-after-two-faults.md) [are mended](bugs/bills-in-a-run-of-faults.md). |
| c127e55 | A callee that answers in a fault is billed from a later 200, and an end that we clear in a fault only to its start. | Mended, unless no surviving server had the 200. |

## The listed bugs

The seeds of b2 were [mended earlier](bugs/bills-after-two-faults.md). The rows of b4 are in [the exceptions](exceptions.md#records-and-bills), and b5 is N19 and N21.
The lab runs of b3 are chiefly calls that end while their only witness has no power. Of those, only `busy-programs` is known to have been run after these fixes, and it showed [another bug](bugs/starved-server-bills-long.md), which is fixed.
