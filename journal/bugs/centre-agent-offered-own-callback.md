# An agent was rung for its own call-back

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** An agent called its queue and pressed 1. Its own phone was rung and put through to itself, which spent the call-back.

**Cause.** `turn.choose` did not look at the request's number.

**Fix.** It leaves that agent out. Call-backs no longer count towards where a survey stops short of its depth, or two of an agent's own would hide the callers behind them.

**Test.** `TestNoAgentIsOfferedItsOwnCallback`. [The script](../../test/repro/centre-agent-offered-own-callback) has the steps.

**Cost.** A survey may list 32 call-backs of each line.
