# `restore` took a cluster that had the old one's present secret

**Found by** a model that tested the store and had written none of it. `test/repro/operator-restore-takes-changed-secret` shows it.

**How it showed.** After a change of the secret, a backup was restored into a new cluster that was founded with the changed secret.

**Cause.** A backup named only the secret with which its cluster was founded.

**Fix.** It names every secret that the cluster has had, by a value that gives nothing away, and `restore` refuses a cluster that shares any. An older backup still names only the first.

**Test.** `TestTheSecretChangesWhileTheClusterRuns`.

**Cost.** One more field in a backup and in `/v1/identity`, after a change of the secret.
