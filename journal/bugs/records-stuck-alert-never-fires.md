# The alert for stuck records never fired

**Found by** a model that tested the receivers of records and had written none of it.

**How it showed.** While the webhook was down, no member showed `stayline_records_failing` for more than 8 s, and the alert needs 15 minutes.

**Cause.** The members take turns at a failing receiver, and one that left the turn to another counted that as success.

**Fix.** A member whose delivery has failed goes on showing it until the receiver has taken something from anybody.

**Test.** `TestASinkCountsAsFailingWhileAnotherMemberTriesIt`. The script is `test/repro/records-stuck-alert-never-fires`.

**Cost.** The gauge no longer shows which member sends. The script `api-webhook-outage-sets-records-aside` had waited for the first sender's gauge to clear, and now waits for another member's to rise. Nobody else has checked that change.
