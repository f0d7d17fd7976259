# A webhook with a rate limit is starved, and sent most records again

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A receiver took 50 records a second and answered 429 to the rest. Of 1,000 waiting records, about 500 had arrived after 60 s, with 750 repeats and no fault. When it delayed the excess instead, all came once in 20 s.

**Cause.** One 429 ends the batch (`postAll` in `sink/webhook.go`). `Archive.repeat` lengthens its pause to 5 s though each try delivers records. Progress is stored only for a whole batch, so the other members take the quick failures for neglect, and each starts the batch again.

It is open.

**Test.** The script is `test/repro/records-rate-limited-webhook-starved`.
