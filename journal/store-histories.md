# Naming the store's histories

## Problem

Members inferred their history from the disk IDs that a log had seated or removed, and ordered forces by terms made of the wall clock. Three known bugs came from that, or from the hurry in which a rejected disk was given up.
A ledger that a force began shared no ID with the old one, and [gave way to it](bugs/store-forced-new-ledger-undone.md). The rules were spread over four functions that also did the I/O, so only their parts had quick tests.

## Options

| Option | Verdict |
|---|---|
| Keep the name in the log, as an entry | A stopped member must read it without applying its log, and etcd's log is not ours to extend. It would also need the level, which a member without a majority cannot learn. |
| One history for both logs | The ledger can be forced while the root is whole, and each log rejoins by itself. A crash between the two would need a state of its own. |
| A random name | A disk that fcf2955 forced or joined, before an upgrade or after a roll-back, could not come to the same name. |
| **A file beside each log, whose name is the era of its terms** | Chosen. A force happens on one disk and all others join anew, so the file never needs replicating. Older releases ignore it, and the log's last term shows whether they have forced it since. |

The header lists the histories that a force knew of. A history replaces only those, and the founding's. Any other pair has parted, and waits for the operator. The clock now only keeps names apart.
A history without a header, and a ledger that a force began, count as knowing all lower names, which is how fcf2955 ruled.

Every root's log has had etcd's cluster ID since the first release. A ledger's header copies it. An old ledger gets it from the root beside it before the member starts, since a foreign root may be replaced a moment later.
One case is left to chance: a forced ledger of another cluster, at the same endpoint, without a header and beside a root of ours.

The header does not say at which index a history forked. Nothing would read that: the ledger's own list of forks has the serial from which a merge starts.

`judge` is now the whole rule for starting. It is pure, and asks for the others' proof as one of its steps. A table has 40 situations, and two models draw whole lives of a cluster with any clock.

## What it did not do

We expected less code. The rules on removed IDs had to stay, because removals happen within a history too, and the first two releases forced without an era. So the header came on top of them.
Only the code for running beside releases before fcf2955 went.

## Mistakes

- With the clock behind, a new name was one above the highest known. The model found two forces of one image with that same name after 196 lives, and a third force then undid one of them. Such a name now adds the clock's microseconds.
- We first meant to write the new name before the force. A member that then failed to start would have overthrown the others whenever it next ran. The header only announces the name, and it counts once the log has an entry in that era.
- The journal said that the call records of [a sole founder's image](bugs/store-sole-founder-goes-back-whole.md) were merged back. They were not. Both sides used the same serials under one name, so its archive took itself for whole.
  When a sole voter's ledger is given up, every row of its archive is now merged anew (`TestRecordsThatASoleFoundersOldImageConfirmedAreMergedBack`).
- Only a stopped member asked whether histories had parted. A model that tested the store forced one member while the others ran behind a cut, and both sides then confirmed changes for good, as with fcf2955.
  A forced history now greets the founders too, and the side with the lower name stops and keeps its disks. Sides that have no founder or seat in common still do not meet.
