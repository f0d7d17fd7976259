# Old members undid a force

A model that tested the store and had written none of it found this. `test/repro/store-force-undone-by-old-members` shows it.

## How it showed

After `members force`, the old members came back while the forced one was restarting. They took over, and the 100 phones imported since were lost.

## Cause

A cold start ranked logs by term and index although the force had parted their histories, and the old members had the higher term.

## Fix

Reports now carry the IDs that a history has removed. A member that another history has removed stops or does not start, and is left out of the ranking. If each history has removed members of the other, no rule settles it: stopped members wait and say so. A force also raises the term by 2^20, so that its entries can never be taken for the old members' and clients prefer it. A ledger that is begun empty by force counts every disk it has heard of as removed.

## Tests

`TestAForceStandsAgainstMembersThatReturnFirst`, `TestHistoriesThatRemovedEachOtherWaitForTheOperator`, and the model `TestAfterAnyLifeOnlyTheTrueHistoryStarts`. The model failed at first because it left the leap of terms out, which shows that the leap is needed for a copy from before the force.

## Cost

If all the old members form a majority before they hear of the force, what they confirm until then is set aside.
