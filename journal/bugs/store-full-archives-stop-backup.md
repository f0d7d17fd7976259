# Full archives stop every query and backup

**Found by** a model that tested the store and had written none of it.

**How it showed.** All members had under 192 MiB free, as equal disks do at the same time, and one record waited. `backup` failed, and so did `records`, even for old months.

**Cause.** A member answered only once its file had every record.

**Fix.** A member that lacks only records which are still in the ledger indexes them in memory, and merges them into each page. Repeated ids are treated as the file will treat them.

**Test.** `TestFullArchivesListWhatTheyWouldWithRoom` compares six queries before and after the archives get room. The script is `test/repro/store-full-archives-stop-backup`.

**Cost.** An index entry in memory for each waiting record, once a full member has been asked. A query still fails if a waiting record has to replace a stored one, which takes a force.

**Not changed.** Receivers get the waiting records only once there is room. The log and the alert `StaylineRecordsStuck` name the full archive. `status` does not, since the member lacks no record that has left the ledger.
