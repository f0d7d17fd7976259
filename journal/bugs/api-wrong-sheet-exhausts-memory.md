# A wrong sheet exhausts a node's memory

**Open.** Found by a model that tested the API and had written none of it. `test/repro/api-wrong-sheet-exhausts-memory` shows it.

A dry run of 16 MB of short rows takes a node past 3 GB. `Snapshot.With` was made to stop at the twentieth mistake (`TestWorkEndsWithARefusal`), and the node still passed 3 GB. So the memory probably goes to reading the rows, in `base/sheet` and `provision/source`.
