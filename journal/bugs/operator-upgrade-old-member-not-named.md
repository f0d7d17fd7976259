# The member that missed the upgrade was not named

A model that tested the operator's tools and had written none of them found this. `test/repro/operator-upgrade-old-member-not-named` shows it.

## How it showed

If the one old member started last, all waited for each other and `status` pointed to `members force`.

## Cause

Nodes asked for the format only in their first 300 ms.

## Fix

A node keeps asking until the store has a leader of its own format, and ends with the message that names the old member.

## Tests

`TestNothingIsWrittenToOldMembersThatWereSilentAtFirst`.

## Cost

Nothing.
