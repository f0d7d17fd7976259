# Each attended transfer into a queue counts as an abandoned caller, and sends the customer to the back of the line

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The report says `joined: 3, answered: 2, abandoned: 1`, with an `abandoned` stay in a record. The later caller is served first.

**Cause.** internal/call/transfer.go transfers.join starts a new hunt for the transferee and ends the consultation, whose ticket lapses as that of a caller who hung up (internal/call/queue/caller.go Visit).

**Fix.** The consultation gives its ticket up, and the transferee's call takes the same one, in the one write that joins them. The stay is counted once. A transferee with a priority number keeps the turn in the higher rank.

**Test.** `TestAStayGoesThroughAnAttendedTransfer`. [The script](../../test/repro/centre-transfer-into-queue-counts-abandoned) has the steps.

**Cost.** `max_wait_s` counts from when the transferor joined. `queue.joined` and `queue.left` have different call ids.
