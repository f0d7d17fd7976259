# When both parties hang up in an outage, the record names the one on the owner's server, even if that hung up many seconds later

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the record ends at the carrier's BYE, and says that the caller hung up.

**Cause:** billing.hungUp (internal/call/bill.go) is called for the first BYE that the call reads, and after an outage the owner's own server replays its messages first. closeBill moves the end back to the earlier BYE, and leaves the name.

**Fix.** A leg whose bill surely ends the call sooner also takes the name.

**Test.** `TestRecordNamesTheFirstOfTwoThatHangUpInAnOutage`, and [the script](../../test/repro/history-record-blames-later-hang-up).

**Cost.** None.
