# A dead sender's transaction blocked every other

**Found by** a model that tested the receivers of records and had written none of it.

**How it showed.** The sender lost power during an INSERT. No record arrived in the next minute, since each new sender waited for the dead one's rows.

**Cause.** BEGIN, INSERT and COMMIT were separate round trips, and PostgreSQL keeps a transaction open until its TCP gives up.

**Fix.** The statements go as one batch, which commits without a further message.

**Test.** `TestASenderThatDiesInAnInsertHoldsUpNoOther`. The script is `test/repro/records-dead-senders-transaction-blocks-postgres`.

**Cost.** None.
