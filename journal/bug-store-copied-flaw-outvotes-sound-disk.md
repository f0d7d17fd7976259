# A flaw that a learner had copied outvoted the sound disk

A model that tested the store and had written none of it gave this as a lead. It was confirmed in a test, and not on separate processes.

## How it showed

Two members with the same flipped bit agreed with each other, and the third gave up the only sound copy.

## Cause

A learner is sent its leader's database as it is, and the comparison counted the two as independent.

## Fix

The provisioning is sealed, so a member can check it by itself, and it is most of the root. A digest says whether that check failed. A flawed copy outvotes nobody. It hands leadership to a sound member, and rejoins once the rest are a majority, one flawed member at a time. A first version let it rejoin at once, and it often copied the flaw again from the other: the test then took up to 110 s. If every copy is flawed, all go on.

A copied flaw in any other value can still outvote the sound disk. Files that were given up for that reason are therefore never deleted as spare.

## Tests

`TestTwoCopiesOfOneFlawDoNotOutvoteASoundDisk`. What is still open is shown by `TestTwoCopiesOfAFlawOutsideTheProvisioningDoNotOutvoteASoundDisk`, under the build tag `open`.

## Cost

Each comparison also decrypts the provisioning.
