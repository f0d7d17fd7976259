# A call to a group of groups could not be picked up by that group

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** `**` and the extension of the outer group got 404 while its phones rang.

**Cause.** A ringing leg named only its nearest group.

**Fix.** It names every group of its tenant on its way.

**Test.** `TestCallIsPickedUpByEachGroupThatItRingsThrough`, and `test/repro/calls-pickup-misses-outer-group`.

**Cost.** During an upgrade, a pickup by group at an old server may miss a call that rings through two groups.
