# A power cut after `init` emptied the node's secret

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** `node.yaml` and `secret` had 0 bytes after the cut, and the node never started again.

**Cause.** They were written with `os.WriteFile`. A change of secret synced the file but not its folder, and the data directory was made without a sync.

**Fix.** The configuration, the secret, the API's certificate, their owner and mode, and the folders all go through `base/durable`.

**Test.** `TestANodesFilesAreOnDiskOnceWritten` and `TestEachChangeIsOnDiskWhenItReturns`. The script is `test/repro/operator-init-secret-lost-in-power-cut`.

**Cost.** A few syncs in `init`, `join` and `secret`.
