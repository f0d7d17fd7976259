# Another cluster's records became ours

**Found by** a model that tested the store and had written none of it.

**How it showed.** A member started once with another cluster's disk. Its records were listed and sent here, and the webhook got none of ours afterwards.

**Cause.** An archive of an unknown history was taken for one whose ledger had been lost, and all its rows were submitted again. It was also read, for the receivers, before it had been compared with the ledger.

**Fix.** The file bears the cluster's id, which comes from the founding secret. It is ours if the ledger knows its history or the id matches; otherwise it is set aside. Nothing reads it before that is settled. A file of an earlier release has no id, and with an unknown history it is ours only if no store came with it.

**Test.** `TestAnotherClustersArchiveIsSetAside`, for files of this release and of the last. The script is `test/repro/store-foreign-disk`.

**Cost.** One small table. Two clusters with one secret still count as one.

**Considered and left.** The store's own identity would not do as the id: archives must outlive the loss of the whole store.
