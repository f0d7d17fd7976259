# Members fell behind the ledger for good

The long run at 13,000 calls a second in docs/performance.md showed this (d1 in the list of known bugs).

## How it showed

Two of five members never caught up.

## Cause

There were three, each of which makes a stall permanent.

1. [Entries went through the pacer](../ledger-at-size.md#a-member-that-fell-behind-stayed-behind), which on that link gave 10 MB a second while the log grew by 20. That was mended after the long run.
2. Snapshots still did. This was found by reading.
3. The leader kept 384 MiB of the log, however large the snapshot. A member that took longer to receive and load one than the log took to grow by that much needed the next at once.
   That was shown on one machine with smaller sizes and a member whose loading was slowed to 4 s: it loaded ten snapshots in 40 s, and stayed 4 to 8 s behind, though it applied as quickly as the others.

## Fix

A snapshot has the same allowance as entries: half as much again as the log grows. Once it has sent one, the leader keeps four times its size more of the log, and bears 10 s of silence and not 1, until nobody is behind.
It sends no snapshot that is already over 384 MiB old.

The long run needs many machines and was not repeated. A member that applies more slowly than the log grows, or needs longer for a snapshot than the log for four, stays behind until the load falls.
Only refusing calls that a majority can take would prevent that.

## Tests

`TestASnapshotKeepsUpWithTheLogWithoutThePacer` and `TestAMemberThatLoadsASnapshotSlowlyCatchesUpUnderLoad`.

## Cost

While a snapshot is sent under load, its member takes up to 1.5 times the share of the link that one which keeps up does. The leader may meanwhile hold four times the snapshot's size more in memory.
