# A roll from an unreleased build ends the calls that an upgraded server admits

**Found by** a model that tested the speed work and had written none of it, by rolling a loaded cluster from 6d446954.

**How it showed.** All 35 calls of the upgraded server got no final response and no record. Nothing refused the new build or warned of it.

**Cause.** 6d446954 lies between two releases, and founds clusters at level 5. [Patched saves](../patched-saves.md) have the same level, so the new build sends them at once. An old member reads their flag as the one that ends a call.
The list of a dealt share, a new leader's tail and a lease's leeway have the same gate.

| Option | Outcome |
|---|---|
| A level 6 for all that has been added since 6d446954 | It was built, as 35 lines in 28 files, and passed the unit tests. It was not tried in a roll. Every build that adds anything would then need a level of its own. |
| **One level for each release** | Chosen. Only a roll from a release is promised. |

**So this is not fixed.** [The manual](../../docs/upgrades.md) says to stop every node between unreleased builds of one level.

That way was tried from 6d446954. Its provisioning, records, registrations, archives and backup opened whole. With all four nodes killed under load and started on the new build, its live calls were taken over and each got its record.
