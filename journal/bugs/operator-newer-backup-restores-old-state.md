# A second backup was mixed with the first

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** Restoring Tuesday's backup after Monday's exited with 0, but Monday's greeting, agent's status and deleted message stayed.

**Cause.** Any cluster with the same provisioning passed for an interrupted restore of this file, and notes whose keys were taken were skipped.

**Fix.** Each backup has an id. Before its first change, a restore stores that in the cluster, which refuses every other from then on. An earlier release's backup is known by its cluster and time.

**Test.** `TestAClusterTakesOnlyOneBackup`.

**Cost.** After restoring the wrong file, the operator makes a new cluster. The mark needs level 3, at which every new cluster starts.

**On the way.** Replacing the first backup's notes was rejected, since a restore must never delete a message.
