# After a tenant is deleted and added again, a stream of its events gives none of the new ones, and no `gap`

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** both get only comments. The open one never gets an event again, and the other skips as many as the old tenant had.

**Cause, as read in the code:** events/feed/feed.go: a Follower keeps the deleted tenant's log, the id's Since goes by name alone, and Next has no case for an id past the log's end.

**Test.** [The script](../../test/repro/api-namesakes-events-skipped-without-gap) has the steps, and is expected to fail.
