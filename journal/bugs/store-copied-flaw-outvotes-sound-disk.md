# A flaw that a learner had copied outvoted the sound disk

A model that tested the store and had written none of it gave this as a lead. It was confirmed in a test, and not on separate processes.

## How it showed

Two members with the same flipped bit agreed with each other, and the third gave up the only sound copy.

## Cause

A learner is sent its leader's database as it is, and the comparison counted the two as independent.

## Fix

The provisioning is sealed, so a member can check it by itself, and it is most of the root. A digest says whether that check failed. A flawed copy outvotes nobody. It hands leadership to a sound member, and rejoins once the rest are a majority, one flawed member at a time. A first version let it rejoin at once, and it often copied the flaw again from the other: the test then took up to 110 s. If every copy is flawed, all go on.

That left every other key. Checksums inside the values would have ruled out a rolling upgrade, and a bucket of our own in etcd's file would race with the snapshots that replace it. So there are two further rules, and neither is replicated.

- **Each member keeps a tally**: the exclusive or of one hash for each key. It follows the changes as etcd applies them, and is saved beside the database every 5 s and at a stop. A database that contradicts it is flawed, like one whose seal fails.
- **A copy is no witness.** A database that came in a snapshot counts against nobody until every voter has shown the same sum. One that equals a flawed database takes itself for flawed, and its source waits for that before it rejoins.

A flawed member also no longer serves on the word of another flawed one while the third is still starting. That had given 20 s of wrong reads in the test.

The tally takes on trust what was written in the last 10 s before a crash. If such a value is damaged and then copied, nothing tells which side is right, and nobody is outvoted. Where all voters agree, the tally gives way to them.

## Tests

`TestTwoCopiesOfOneFlawDoNotOutvoteASoundDisk`, `TestAFlawThatALearnerCopiesIsMendedInBoth` and `TestACopyIsNoSecondWitness`.

## Cost

Each comparison also decrypts the provisioning. A member reads its root once more at a start, hashes each value that it applies, keeps one hash for each key in memory, and syncs one small file every 5 s while the root changes.
