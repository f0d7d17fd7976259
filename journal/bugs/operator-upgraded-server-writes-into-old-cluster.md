# An upgraded server wrote into a cluster of format 1

A model that tested the operator's tools and had written none of them found this. `test/repro/operator-upgraded-server-writes-into-old-cluster` shows it.

## How it showed

A new server whose network came up 2 s late took an import, and the old cluster could no longer read its provisioning.

## Cause

A node asked the members for their format once, for 300 ms, and took silence for consent.

## Fix

The node's client holds every write back until a member that follows a leader has said that it reads this format. Until then the node keeps asking, and ends if it finds an old member.

## Tests

`TestNothingIsWrittenToOldMembersThatWereSilentAtFirst`.

## Cost

A node's first write waits for one more request.
