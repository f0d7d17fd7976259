# A flipped bit in one root database stopped other nodes

A model that tested the store and had written none of it found this. `test/repro/store-flipped-bit-stops-others` shows it.

## How it showed

One member served damaged provisioning, and healthy nodes that read it ended at their start.

## Cause

etcd's database has no checksums, and members never compared theirs.

## Fix

A member that has read its disk answers no client until another voter gives the same hash of all keys and values at one revision, and compares again about every 20 s. One that differs from two that agree rejoins as a learner. If nobody can decide, the leader serves after 3 s. etcd's own hash was not used, because it holds a lock that stops writes for as long as it reads. Checksums in the values would have ruled out a rolling upgrade.

A leader that is damaged while it runs can pass the damage to a learner, which has [a fix of its own](store-copied-flaw-outvotes-sound-disk.md). A sole member has nobody to compare with.

## Tests

`TestADamagedDatabaseIsNeverServed`.

## Cost

A member serves one comparison later after a start. Each reads its root about three times in 20 s, and less often once a comparison takes over 0.1 s.

## Random flips

A member was killed, given random flips in its database and started again. With four flips it rejoined in 98 of 98 rounds. With one it rejoined in 20 of 23 and resumed in the rest, and with none it resumed in 20 of 20. No process crashed. Reading etcd showed two more cases, which no round hit: a malformed revision is now refused before etcd panics at it, and a member that keeps up but has nothing to compare for 20 s counts as damaged.
