# A disk mounted after `init` kept the cluster from being founded

A model that tested the earlier fixes of the store and had written none of them found this. `test/repro/operator-init-never-founds-on-new-disk` shows it.

## How it showed

The first start said that the cluster had been founded already, and waited for ever.

## Cause

The order to found was in `data_dir`, and its absence was taken for proof of a founding.

## Fix

A founding is now proved by a note outside `data_dir`, and not by a missing file: see [the roll-back's bug](operator-rollback-refuses-config.md).

## Tests

`TestAnInvitationMakesEachMachineItsNode` and `TestAnOrderToFoundHoldsOnce`.

## Cost

None.
