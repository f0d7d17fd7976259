# A crash in the upgrade kept the cluster down for good

A model that tested the operator's tools and had written none of them found this. `test/repro/operator-upgrade-crash-never-recovers` shows it.

## How it showed

A member that was killed while it began its ledger reported a damaged disk, and then nobody founded the ledger.

## Cause

The founding entry was synced before the mark of the snapshot that it follows, so the log could not be opened in between.

## Fix

A log that reads cleanly and was never past the founding term counts as empty. Changing the order of the writes would not have helped disks that are already in that state.

## Tests

`TestAHalfWrittenFoundingIsNotTakenForDamage` cuts the log after each record of a founding. `TestACrashAtAnyStepLosesNothing` covers the steps after it.

## Cost

Nothing.
