# Two failed writes kept the store down

A model that tested the store and had written none of it found this. `test/repro/store-two-failed-writes-stay-down` shows it.

## How it showed

The disks of two members refused writes for two seconds. Both waited for a majority for ever, and a restart mended it.

## Cause

After a failure a member never read its disk again, and could only rejoin a majority.

## Fix

A member whose disk has a problem and that finds no majority reads it again, after 1 s and then at most every 8 s. What is left of a failed etcd keeps its locks, and after a failed sync a file may read differently from the disk. So each file is first replaced with a synced copy, and the folder is renamed. Restarting the process would have cost its calls.

## Tests

`TestAMajorityReturnsAfterFailedWrites`.

## Cost

The copy needed as much free space as the log's files take, and [was replaced](store-two-failed-writes-little-room.md).
