# A history that was cut in its first snapshot missed the rest

**Found by** a model that tested the API and had written none of it.

**How it showed.** It was a lead, which a test confirmed: the client saw 3 of 9 entries.

**Cause.** Each event of the present state bore the position after all of them.

**Fix.** All but the last are marked `partial`. The client uses them only once it has the last, and otherwise begins again.

**Test.** `TestHistoryThatIsCutInItsFirstSnapshotMissesNothing`.

**Cost.** None.
