# The runbook's replacement of a member stops at `doctor`

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** In a cluster that had grown from one member, step 3 left `members` empty, and `doctor` exited 2. After an earlier replacement, `doctor` exited 1 and blamed the firewall for the old address.

**Cause.** The runbook takes a live node's `members` for the present list, but that is never rewritten.

It is open.

**Test.** The script is `test/repro/operator-runbook-replacement-fails-doctor`.
