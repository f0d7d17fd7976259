# A refused PUT logged in another tenant's agent

**Fixed.**

**Who found it.** A model that tested the fixes for namesakes and had written none of them.

**How it showed.** A token asked for a phone of another tenant, whose extension was the number of an outside agent. It got 403, and that agent was logged in.

**Cause.** The fix for [inherited logouts](api-new-agent-inherits-logout.md) cleared statuses before the token's rights and the change were checked.

**Fix.** They are cleared only once the change is accepted, just before it is stored.

**Test.** `TestARefusedChangeLogsNobodyIn`.

**Cost.** The node's other changes wait for those reads of the ledger.
