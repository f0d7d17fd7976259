# A cut-off server kept the cluster's trunk

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/fence-cut-off-server-keeps-trunk`.

**How it showed.** Every emergency call failed.

**Cause.** A server without calls needed three silent ends, and probed no carrier.

**Fix.** A server with few ends probes its own trunks' carriers, and one of those among the silent ends is enough for a drain.

**Test.** `TestACutOffServerWithATrunkAndFewPhonesAsksToBeDrained`.

**Cost.** Such a server sends those carriers one OPTIONS a second, and is drained for 20 s if it has no phone and the carrier fails. A trunk still stays if only the way to its carrier is cut, or its address is fixed.
