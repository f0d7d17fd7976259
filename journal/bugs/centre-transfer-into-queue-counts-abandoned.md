# Each attended transfer into a queue counts as an abandoned caller, and sends the customer to the back of the line

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** The report says `joined: 3, answered: 2, abandoned: 1`, with an `abandoned` stay in a record. The later caller is served first.

**Cause, as read in the code:** internal/call/transfer.go transfers.join starts a new hunt for the transferee and ends the consultation, whose ticket lapses as that of a caller who hung up (internal/call/queue/caller.go Visit).

**Test.** [The script](../../test/repro/centre-transfer-into-queue-counts-abandoned) has the steps, and is expected to fail.
