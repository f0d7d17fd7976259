# A slow PostgreSQL never catches up after an outage

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A trigger took 40 ms a row, and records arrived as usual. Once 1,000 had gathered in an outage, none arrived in 100 s. A backlog of 600 came in 25 s.

**Cause.** `archive/export.go` hands over 1,000 records at a time, and `sink/postgres.go` gives them one transaction and 30 s. A batch that ran out of time is tried again at the same size.

It is open.

**Test.** The script is `test/repro/records-slow-postgres-never-catches-up`.
