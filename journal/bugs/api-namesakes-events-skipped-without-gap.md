# A namesake's events were skipped without a gap

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** After a tenant was deleted and added again, an open stream got only comments, and a resumed one skipped events.

**Cause.** The open stream stayed on the dead log. An id did not say which log it was from, and one past the end was accepted.

**Fix.** A stream ends once its tenant has a successor. The first part of an id is never earlier than the last deletion of the name, and an id past the log's end gives `gap`.

**Test.** `TestAPositionInAnotherLogGivesAGap` and `TestAStreamOfEventsEndsOnceItsTenantHasASuccessor`.

**Cost.** During an upgrade, the stream of such a tenant may get a needless `gap` when it changes nodes.
