# A backup was unencrypted unless the operator thought of it

**How it showed.** `stayline backup FILE` wrote trunks' passwords, PINs, call records and recordings under gzip alone, into a file that is meant to leave the cluster.

**Fix.** The command needs `--passphrase-file` or `--unencrypted`, and exits with 2 before it writes anything otherwise. `doctor` warns of a member whose folders have neither dm-crypt nor fscrypt under them. It does not fail, since a cloud's or a drive's own encryption cannot be seen, and nor can that under Btrfs or in ZFS.

**Rejected.** A key that follows from the cluster's secret would have kept old scripts running. But a backup is for the day when every machine, and so that secret, is lost, and the operator would learn only then that the file cannot be opened.

**Tests.** `TestABackupIsEncryptedUnlessTheOperatorSaysOtherwise`. `TestAMembersFolderMustBeOnAnEncryptedVolume` uses a model of sysfs, and no real LUKS volume was tried.
