# A webhook whose disk is full has sound records set aside

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A receiver answered 2xx to ids that it had, as the manual asks, and 500 to every new one for 12 s. The other 400 records of the batch were set aside, and were not sent when it was mended.

**Cause.** `postBetween` in `sink/webhook.go` proves that the receiver works by repeating a record that it has taken. A receiver that cannot write still answers 2xx to that.

It is open.

**Test.** The script is `test/repro/records-webhook-full-disk-sets-aside`.
