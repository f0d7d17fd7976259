# A crash just after a change of members kept the store down

A model that tested the store and had written none of it found this. `test/repro/store-crash-after-add` shows it.

## How it showed

All four members were killed just after `members add`. Two then said that no leader was elected, and two waited for them for ever.

## Cause

A stopped member took its seats from etcd's database, which is up to a second behind its log. The cold start then let a majority of the old seats start, while those needed a majority of the new.

## Fix

A disk's seats now include the committed changes in its log, and for a sole voter all of them. Proof is asked of the newest committed seats. A member starts if the most advanced log, the newest seats or any running member needs it for a majority.

## Tests

`TestACrashAtAnyStepOfAChangeOfMembers` kills every member at each of twelve steps of adding and removing one.

## Cost

Nothing measurable.
