# Where the phones ignore OPTIONS, idle phones on the other servers keep a server without a cable from passing its address on

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** a keeps its address, and all three calls are silent until the end, 20 s later. In the control the address moves after about a second.

**Cause, as read in the code:** b and c publish NeverAnswered, since their idle phones ignore the probes (health.Reach.judgeReach). Ends.Silent counts that as cut off, so Plan.Relief returns no heir (internal/server/plan/plan.go), while Reach.replace does not believe a's own NeverAnswered. Plan.Standbys passes such servers over too, so no address has a standby.

**Test.** [The script](../../test/repro/fence-deaf-phones-block-relief) has the steps, and is expected to fail.
