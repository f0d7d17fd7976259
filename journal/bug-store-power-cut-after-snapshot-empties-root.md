# A power cut after a snapshot left a voter with an empty root

**Found by** a model that tested the store and the operator's tools and had written none of them.

**How it showed.** In a run of changes of members under power cuts, a node started again for "another history", though nothing had been forced.
A member that lost power just after it had been sent the root's database came back with an empty one, and took it for current.
It usually noticed at its start, and rejoined. Otherwise it voted and answered reads, and the nodes that read from it started again.

**Cause.** etcd renames the snapshot over its database without syncing the folder. It probably writes the new consistent index into the old file as it closes that, and the cut undoes the rename.
The comparison at the start is made at the member's own revision, and at revision 1 every copy is empty.

It is open.

**Test.** `test/repro/store-power-cut-after-snapshot-empties-root`.
