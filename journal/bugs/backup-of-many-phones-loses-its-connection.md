# A backup of many phones loses its connection

**Found by** a run of all scripts.

**How it showed.** `stayline backup` of 600,000 phones exited with 1 and `http2: client connection lost`. The only node and the command shared two cores. It showed in one run; another passed, and a third ran out of time on crowded cores.

**Cause.** The node and the command each held all provisioning but the music in one buffer, of over 256 MiB. The runtime cannot interrupt the copy with which a buffer grows, and a collection that begins meanwhile waits for it. The client gives a node up when a ping is unanswered for 2 s.
Four backups with `GODEBUG=gctrace=1` all passed, but one collection took 3.7 s in the node, which then logged that its own member did not answer. In the command the longest took 1.5 to 2.1 s. The lost connection itself was not seen again, so its link to these stalls is inferred.

**Fix.** Both exports are written and read one phone, group or number at a time, and `backup` holds one tenant. `export` and `restore` read in the same way.
The client's patience is unchanged: a longer one would have hidden a stall that also stops the node's calls.

| 600,000 phones, on 2 cores | Before | After |
|---|---|---|
| `backup`: time | 24 to 37 s | 16 to 17 s |
| Its peak memory | 2,173 MiB | 76 MiB |
| Its longest collection | 2,080 ms | 18 ms |
| The node's peak | 3,885 MiB | 1,387 MiB, from the restore before |
| The node's longest collection | 3,735 ms | 55 ms |

**Under a cap** (`prlimit --data`, on the command alone). With 1 GiB, `backup` and `list phones` (86 MiB) passed, and `restore` ran out of memory. With 2 GiB, `restore` (1,053 MiB) and `export --with-secrets` (919 MiB) passed.
The restored file was written by 2ee7bed, and a backup of the restored cluster had the same provisioning.

**Test.** `TestABackupHoldsLittleOfTheProvisioningAtATime`, `TestAnExportIsWrittenAndReadInSmallPieces`, and `test/repro/operator-backup-of-many-phones-not-restorable` on two cores.

**Not changed.** A node still reads the body of one change into one buffer, of up to 256 MiB. A restore sends 32 MiB at a time.

**Cost.** None in speed. The file's format is the same. An export no longer ends in a line break.
