# A failover of PostgreSQL lost records that counted as delivered

**Found by** a model that tested connectors and had written none of the code.

**How it showed.** The database's synchronous standby was away for 15 s, and was then promoted. It had 20 of 70 rows, and the rest were never sent again.

**Cause.** The commit waited for the standby, and the sender gave up after 5 s, which left the rows on the primary alone. The repeat inserted nothing, so it waited for no standby and succeeded.

**Fix.** A batch that inserts nothing is followed by a transaction that writes an empty logical message, if the database has synchronous standbys. Its commit waits until they have all that came before. That needs no right on any table. Updating the rows would need more than `INSERT`, and taking a transaction id alone writes no log to wait for.

**Test.** `TestRowsThatTheSynchronousStandbyLacksAreNotDelivered`. The script is `test/repro/records-postgres-failover-loses-confirmed-rows`.
