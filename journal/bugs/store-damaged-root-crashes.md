# A damaged root database crashed the node at every start

A model that tested the store and had written none of it found this. `test/repro/store-damaged-root-crashes` shows it.

## How it showed

With pages zeroed or the file cut short, the process ended with a panic or SIGBUS in each of ten starts.

## Cause

bbolt trusts its file. It panics or faults, partly in goroutines of its own, and so does its own check, which first builds the list of free pages.

## Fix

The database is opened for reading only, and its tree is walked with plain reads and checked bounds (`boltfile.go`) before etcd sees it. A panic in a call into etcd now counts as a broken disk too.

## Tests

`TestADamagedDatabaseIsNeverServed`, and `TestNoDamageThatPassesTheCheckCrashesBolt`, which flips a bit in each byte of the pages' headers and first elements.

## Cost

One more read of the database at a start.
