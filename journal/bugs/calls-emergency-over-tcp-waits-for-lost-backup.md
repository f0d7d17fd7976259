# One lost server kept phones on TCP from calling 911 while the store took no writes

**Found by** a model that tested calls and had written none of the code.

**How it showed.** One member's disk was full, and another was killed. A phone on TCP at the third server got not even its challenge in 32 s.

**Cause.** Nothing is sent on a connection until each backup has its mark. A holder went on without a backup only after a write: a new list, or the backup's fence.

**Fix.** A holder also excuses one backup that the grantors have not heard for 3 s more than its longest lease. Such a backup knows of its lapse, and tells an heir, which then never relies on it alone (`sip/marks/excuse.go`). See [the decision](../emergency-without-the-store.md#a-lost-server-that-cannot-be-fenced).

**Test.** `TestPhonesDoNotWaitForALapsedBackupThatCannotBeFencedAndNoHeirGetsItsMarks` and `TestTheOnlyBackupIsTrustedAgainAfterAnOutageOfAllLeases`. The script is `test/repro/calls-emergency-over-tcp-waits-for-lost-backup`.

**Cost and what is left.** It needs level 5. Phones wait about 4 s after the loss. If a holder is lost during an outage of over 3 s and only one of its backups is left, its connections are now reset. After such an outage each holder fills its backups anew. Two lost backups still hold phones up until the store is back.
