# A deleted tenant's calls never end in the stream

**Open. Found by** a model that tested connectors and the API, and had written none of the code.

**How it shows.** The operator's stream of events never tells of the end of a call whose tenant was deleted during it, and has no `gap`. The script saw this: `call.started` and `call.answered`, and nothing more, though the call has left /v1/calls. Every run.

**Cause.** internal/call/events.go, facts, forgets what was published of a tenant that the call outlives. That is to keep it from a namesake's log, but it keeps it from the log of all tenants too.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/api-deleted-tenants-calls-never-end-in-stream`, which is expected to fail.
