# A machine that was invited before `upgrade finish` cannot be rolled back: the earlier release stops with status 2, and systemd leaves it down

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed:** the invited node exits with 2: unknown field "wss_port". Nobody has written that setting. Every run.

**Cause, as read in the code:** `invite` copies the inviting node's settings after config.Load has filled in the defaults (WithDefaults, internal/base/config/load.go; Extend,

**Test.** [The script](../../test/repro/operator-invited-machine-cannot-roll-back) has the steps, and is expected to fail.
