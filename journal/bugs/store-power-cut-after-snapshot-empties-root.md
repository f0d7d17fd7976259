# A power cut just after a snapshot left a member with an empty root

**Found by** a model that tested the store and had written none of it. `test/repro/store-power-cut-after-snapshot-empties-root` shows it.

**How it showed.** A learner lost power just after it had taken in the root's snapshot. It came back with its first, empty database, which claimed to be as far as the snapshot. In 4 of about 30 cuts that happened, and in one of them it then voted.

**Cause.** etcd renames the snapshot over the database and does not sync the folder. It then closes the old database, which writes and syncs the new index. So the cut undid the renaming and kept the index.
The comparison at the start missed it, since it is made at the member's own revision, up to which a database that has missed changes is right.

**Fix.** A member that finds the snapshot at which its log begins still under its own name installs it before it starts. A running member syncs the folder when etcd has replaced its database.
A digest now also gives its member's newest revision. One that stays below that after it has caught up with the log differs from that member.

**Test.** `TestAnOldDatabaseWithANewIndexIsNeverServed`.

**Cost.** A member that starts behind the others is vouched for only once it has caught up.
