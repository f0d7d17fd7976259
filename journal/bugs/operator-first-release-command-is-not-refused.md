# The first release's command is not refused

**Open. Found by** a model that tested the operator's tools and had written none of the code.

**How it shows.** The command of 5ba84b4, left on a laptop, is not refused by a cluster at level 4. Its `export` and `apply` close every mailbox.

**Cause.** api.LevelOf (internal/operation/admin/api/level.go) knows a command that states no level by the name that it asks for in TLS. That of 5ba84b4 asks for none, so it counts as another program, at the highest level. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/operator-first-release-command-is-not-refused`, which is expected to fail.
