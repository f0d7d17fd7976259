# `max_calls: 0` became the default during an upgrade

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** The new command applied it through a node of b9838188, and reported success. The tenant could then place 100 calls.

**Cause.** Only the node checked a change against the cluster's level, and the old one knows the field.

**Fix.** The command checks too. It asks for the level only if the change has something that the oldest level lacks. A program that calls an old node's API itself cannot be helped.

**Test.** `TestFinishingWaitsForEveryNodeAndThenShutsOldServersOut`. The script is `test/repro/operator-zero-lines-become-default-in-upgrade`.
