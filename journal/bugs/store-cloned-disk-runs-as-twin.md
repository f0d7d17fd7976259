# A cloned disk ran as its twin

A model that tested the store and had written none of it found this. `test/repro/store-cloned-disk-runs-as-twin` shows it.

## How it showed

A member that got a copy of another's disk started under that identity, and the store had no majority.

## Cause

The cold start found a member's place by its disk's ID alone.

## Fix

A disk whose own seat is at another endpoint is unusable from the moment that it is read, in both logs, so it never votes. It is set aside when the member rejoins.

## Tests

`TestADiskThatIsNotItsOwnHoldsUpNoStart`.

## Cost

Nothing.
