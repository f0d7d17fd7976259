# Calls as typed state

## Problem

Every write of every call passed through etcd's one apply loop, as four to nine keys. So servers added nothing. With a provider's traffic on separate machines, three servers sustained 300 calls a second
and 24 sustained 500. Limits made it worse, since each was a count of keys under a prefix, which costs more as calls grow.

[The log](ledger-log.md) has its own entry, with etcd as a log beside it. This one is about the state on top, and [the next](ledger-at-size.md) about what limits it now.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What does the ledger understand? | Keys and values again; whole calls; only what it indexes | Only what it indexes: owner, address, uses and absorbed legs. A call's value, its summary, a binding and a record are bytes to it, so a new field needs no change on the members. |
| How is a batch applied once? | A receipt for each, as in the root; a counter | A counter for each server and urgency. The ledger keeps the results that the server may still wait for. A gap in the numbers can only mean lost writes, so it fences the server. |
| When does an ended id expire? | By a time in the batch; by counted seconds | A wrong clock, or an outage in which INVITEs wait too, would expire ids early and bill a call twice. The ledger's time moves one second when some server has spent one, and stands still otherwise. |
| How does a snapshot not stop the applying? | Copy all pointers; a persistent tree; copy on write by slot | By slot. Values never change in place, so taking a snapshot marks 512 maps as shared, and the first write to each copies it. |
| What is an address's epoch to the ledger? | The epoch; the root's revision that began it | The revision. An address that is retired and brought back counts its epochs from 1 again, and would have been refused. |
| Who decides a trim of records? | The ledger alone; the root first | The root first, conditional on its list of members. Otherwise a member could be removed between the count of archives and the trim. |

`BenchmarkCall` is a call's four writes of 1.5 KB beside 250,000 live calls, each in a batch of its own, with the session's encoding and decoding. It took 39 µs on a busy machine. Copying the 6 KB once would take about 1.
On separate machines a follower spent 37 µs a call in `Apply` and 14 in snapshots, at 13,000 calls a second. That is half a core, so applying would fill at about 27,000 on those machines. We have not tuned it.

## The fence across two logs

A survivor writes the root's fence and the ledger's at the same time, so the second log adds nothing to the silence. Either may be the only one that is written:

- If only the root's is, every survivor writes the ledger's when it sees that one.
- If only the ledger's is, the server finds its next heartbeat refused, and gives up its lease.

The root's fence used to name the lost server's last write, and so had to wait for the early list. Now the ledger answers each survivor's fence with the last change to that server's calls, and each compares it with
its own list. The fence waits for nothing, and one survivor without a list no longer spoils the others'.

**Our wrong guess.** A claim of an offered call counts as a change, so we dropped the rule that an early list with such a call is not used. The simulation passed. The model did not, in 22 steps: the call is
claimed and ended after the ledger's fence but before the server is quiet, the order to remove its anchor goes to the lost server, and another survivor reopens it from a list that still matches. The rule is back.

**A fault that the audit found.** The lamps named an address by the revision of the heir's own write, and the registrar by that of the fence. The ledger then refused the registrar, which said nothing. All writers now take the
revision from one place, and a refusal is logged.

A forced member's two logs may each lack their own last writes. The fork fences every server and forgets the addresses' revisions, serials jump by 2³² so that no sink skips a record, and a starting member lists again any owner that only the ledger knows.

## The move from format 1

| Option | Verdict |
|---|---|
| Read calls from both places for a while | A second path for calls, for good. |
| A tool that rewrites a stopped member's disk | Each disk ends at another place after a crash, and only Raft knows which writes count. |
| **Members copy the root's keys through ordinary commands, before any server joins** | Chosen. Every step can be repeated by any member, so nothing needs a lock or a leader. |

Pending records keep their revisions as serials, so archives and the sinks' places need no change. The tests use disks that 5ba84b4 wrote and was killed on, with 12 live calls, and expect what that release itself found on them.
One test stops the move after each of its requests in turn.

An old build cannot be taught a message. It does refuse a value of a later format in clear words, so the first step rewrites one key of the view.
