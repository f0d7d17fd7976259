# The narrowed promises of the store and the records

Each verdict says whether the system was mended, whether no fix is possible, or whether the specification does not promise it.

**N9. A restarted majority is not enough.** No fix is possible while P10 stands. Take members A, B and C, of which A and B restart and C stays silent. In one run A's disk is sound. In another A and C confirmed a write that B missed, and A then came back
with a disk from just before it. A and B hold the same bytes in both, so they do the same, and starting loses that write. The specification asks only for a majority that survives ("if a store majority and one server survive"), and those members never wait.

**N11. Leaving format 1 stops the cluster.** The specification does not promise an upgrade without a stop. Its "planned drain leaves a gap under 200 ms" is about one server. The two builds refuse to mix, and nothing is lost. From format 2 on, upgrades roll.

**N23. Webhooks can come twice.** No fix is possible. A sender that gets no answer cannot tell a lost request from a lost answer, and so must risk either a repeat or a loss. The store has "exactly one call record", and each copy carries its id.
Repeats are now fewer, [after a failure in a batch](bugs/records-rate-limited-webhook-starved.md) and [in a resending](bugs/records-receivers-get-null-and-repeats.md).
**Waiting records refuse new calls** because memory is finite: past some limit a call either is refused or goes without its record, and the specification allows only the first.

**N27. Only one disk may be old, and a force or a sole founder loses data.** A write is on two of three disks when it is confirmed. If both go back, or are lost, no copy is left, and the specification confirms a write once "a store majority has acknowledged" it.
A force is for just that case. A sole founder with an empty or old data disk [no longer loses anything](bugs/store-old-sole-disk-serves.md). One whose whole machine goes back [is an open bug](bugs/store-sole-founder-goes-back-whole.md), with the proof that no rule can tell it.

**K4. Emergency calls and limits.** Mended for full queues and a full ledger. They wait while the store cannot write, which the specification requires: [both are here](bugs/emergency-call-needs-the-store.md).

**K9. A new receiver, and a new URL.** Nothing in a URL tells a receiver that has moved from a new one, so one of the two must get the wrong treatment. The specification has no receivers, and its "never … double-billed" speaks against sending the past again.
The manual now says that the first webhook, and each new database, gets every record.

**K10. Records before `complete_until`.** No fix is possible. The cluster cannot know of a backup or a disk that an operator will bring later, and refusing their records would lose them. The API's description names the two cases. No call of the present history ever adds one.

**K11. Without a majority.** The stronger holds: audio goes on while only the ledger lacks one. The README speaks of the members, which vote in both logs, and links to the page that tells the two cases apart. Stopping without a majority of the root is the specification's own rule.

**K12. A namesake's records.** [Mended](bugs/records-namesake-sees-live-call.md). A later tenant sees only calls that began after the deletion.

**K13. Deleting a number.** Mended. A tenant's token gets 403, and the API's description no longer offers it. `TestATenantsTokenSeesOnlyItsTenant` checks that.

**K15. 128 or 192 MiB.** Both are true, of different things: a member votes from 128 MiB, and its archive grows from 192. The archive must stop first, so that it never takes the vote's room. The runbook now gives both. The specification names no size.

**1ae99c1, on 100 servers.** The commit made the README more exact, and weakened no check. The specification's size is "12 servers". A hundred need separate machines, and were not tried again.
