# `restore` did not notice the same secret once that had been changed

**Found by** a model that tested the store and the operator's tools and had written none of them.

**How it showed.** A cluster's secret was changed and a backup taken. A new cluster with that same new secret took the backup, where the manual says that it is refused.

**Cause.** A backup names its cluster by the founding secret, and not by the one in use.

It is open.

**Test.** `test/repro/operator-restore-takes-changed-secret`.
