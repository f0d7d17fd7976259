# A learner that was forced crashed at every start

**Found by** a model that tested the store and the operator's tools and had written none of them.

**How it showed.** The other two members were lost while the third was still copying the call records. It had both logs, and its reason pointed to `members force`.
Once forced, it ended with "panic: removed all voters" at every start. When the other two returned with sound disks, they took themselves for removed and stayed down.

**Cause.** etcd's `ForceNewCluster` removes every other member, and does not promote the one that is left.

It is open.

**Test.** `test/repro/store-forced-learner-crashes`.
