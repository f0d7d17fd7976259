# The files set aside left no room for their successor

A model that tested the earlier fixes of the store and had written none of them found this. `test/repro/store-files-aside-leave-no-room` shows it.

## How it showed

A member with a damaged log and less free space than its store stayed a learner, and asked for 128 MiB while it had more.

## Cause

Files that were given up were kept for ever, and a learner asked for 128 MiB whatever the size of the snapshot that it would be sent.

## Fix

A disk is marked as spare if a majority that has just committed still seats it, and it has not gone on alone (`supersedes`). That majority holds every confirmed write of it. The ID comes from whichever of the log and the database can be read. Spare files are deleted when room is short, and no others are. A member that joins asks the leader for the database's size, and says how much it needs and how much is set aside.

## Tests

`TestFilesAsideMakeRoomOnlyIfTheyAreSpare` and `TestOnlyADiskThatTheMajoritySeatsIsSpare`.

## Cost

A disk that was removed, or that nothing identifies, still takes room until the operator deletes it.
