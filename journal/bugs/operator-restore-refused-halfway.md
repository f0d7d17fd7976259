# A large restore is refused halfway

**Found by** a model that read promise O14 against the code. `test/repro/operator-restore-refused-halfway` shows it.

**How it showed.** A backup of 400 tenants had one bad hash near its end. `restore` exited with 2, and left 265 tenants in the cluster.

**Cause.** Provisioning over 32 MiB went in parts, and only the cluster checked each. Music was checked only as it was sent, after all the rest. Nothing checked what a part other than the last referred to, or a thing that was given in two parts.

**Fix.** The command first restores the file in memory, by the cluster's own rules, and then checks every reference against the whole. A refusal names the thing. The parts that it sends are cut from that result.
It compares the cluster's complete export with the same result, where it had asked for a dry run of each part. So it also notices a password that only the cluster has.

**Test.** `TestAFaultAnywhereIsRefusedBeforeTheClusterIsAsked`, `TestNoPartIsLoadedOverOtherProvisioning` and `TestProvisioningIsRestoredInPartsWhereverItIsCutOrInterrupted`.
A restore of 600,000 phones was killed after its fourth part and run again, and a backup then had the same provisioning as the first.

**Cost.** The check of 600,000 phones takes about 30 s on two cores. A restore that is run again downloads the music that has arrived.
