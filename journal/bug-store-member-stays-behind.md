# Members fell behind the ledger for good

The long run at 13,000 calls a second in docs/performance.md showed this (d1 in the list of known bugs).

## How it showed

Two of five members never caught up.

## Cause

Not shown. One cause was found by reading. [Entries may pass the pacer](ledger-at-size.md#a-member-that-fell-behind-stayed-behind), but snapshots could not, and on that link it gave 10 MB a second while the log grew by 20. The leader keeps 384 MiB of the log, so a snapshot of about 200 MB was too old on arrival, and so was the next.

## Fix

A snapshot has the same allowance as entries: half as much again as the log grows.

The long run needs many machines and was not repeated. A member whose cores apply more slowly than the log grows still stays behind until the load falls.

## Tests

`TestASnapshotKeepsUpWithTheLogWithoutThePacer`.

## Cost

While a snapshot is sent under load, its member takes up to 1.5 times the share of the link that one which keeps up does.
