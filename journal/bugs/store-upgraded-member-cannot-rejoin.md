# An upgraded member could not rejoin members of the earlier build

A model that tested the earlier fixes of the store and had written none of them found this. `test/repro/store-upgraded-member-cannot-rejoin` shows it.

## How it showed

In a rolling upgrade, a member whose seat had been removed said that the histories had parted, and never voted.

## Cause

A member follows only a leader that knows its disk, as seated or removed. The earlier build tells no removals.

## Fix

A leader of the earlier build is followed if its history is related, it has other voters, and this disk has removed none of them. A sole voter of that build may be a founder with an old disk, so the member waits and says to upgrade it.

## Tests

`TestARemovedDiskFollowsAnEarlierBuildThatHasOtherVoters`.

## Cost

A removed member of a pair rejoins only once the other is upgraded.
