# An emergency call was refused while its trunk moved

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With fixed addresses, the server of a registering trunk was stopped, or killed. Until the carrier had answered the REGISTER from the new address, 911 got 503, while an ordinary call at the same moment waited and was connected.

**Cause.** An emergency call leaves at once from the trunk's new address, and the carrier refuses that with 403. `takeLastResort`, which waits up to 4 s for a trunk that is moving, leaves emergency calls out, so nothing tries the trunk again.

It is open.

**Test.** `test/repro/trunks-emergency-refused-while-trunk-moves`, also with `--kill`.
