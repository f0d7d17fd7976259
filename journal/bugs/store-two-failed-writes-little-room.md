# Two failed writes on crowded disks kept the store down

A model that tested the earlier fixes of the store and had written none of them found this. `test/repro/store-two-failed-writes-little-room` shows it.

## How it showed

Two members with less free space than their database had a failed write. Both waited for a majority for ever, and said nothing of space.

## Cause

A member replaced each file of a failed server with a copy, to be rid of that server's locks. The failed server kept the old files open, so the copies needed room for the whole store. The error was dropped.

## Fix

The member keeps the files and takes them from the failed server (`renew.go`). It releases their locks, points each descriptor at `/dev/null`, and takes for good the lock that the server needs to read its mapping of the database. It then writes each file over itself and syncs it, since after a failed sync the cache may differ from the disk. A failure is logged. The script still failed after that: a failed disk counted as a new one, which needs 128 MiB free and not 64.

Restarting the process would have been simpler, but it drops the calls' state and needs a supervisor.

## Tests

`TestAFailedWriteNeedsNoRoomToResume`.

## Cost

None beyond the earlier fix: each file is still written once.
