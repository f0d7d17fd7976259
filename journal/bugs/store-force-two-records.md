# A call had two records after `members force`

**Found by** a model that tested the store and had written none of it.

**How it showed.** The forced member ended calls again as `vanished`. Once the other disks were back, `records` gave either bill, by which member answered.

**Cause.** A record with a known id and start was skipped as a copy, so each archive kept the one that it saw first.

**Fix.** The record whose last owner began earlier replaces the other, since the forced member's takeover came after the true end. If neither did, the first in the ledger's order stays, and a returning disk's own row gives way to it.

**Test.** `TestEveryMemberKeepsTheSameOfTwoRecordsOfACall`. The script is `test/repro/store-force-two-records`.

**Cost.** A receiver can still get both under one id, since the forced member cannot know of the first. [A later fix](store-force-strands-live-calls.md) sees to it that the true one comes first.
