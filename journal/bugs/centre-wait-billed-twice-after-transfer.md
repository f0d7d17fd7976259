# A tenant is billed twice for a caller's time in its queue, if another tenant's phone waited there and then handed the call over

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** helpdesk had one call for about 14 s. Its two records have `billable_ms` of about 10 s and 14 s, with no doubt.

**Cause, as read in the code:** internal/records/tenants.go Record.Absorb copies the consultation's Reached with its AnsweredMS, which also stays in the consultation's own record. Record.For adds it to both.

**Test.** [The script](../../test/repro/centre-wait-billed-twice-after-transfer) has the steps, and is expected to fail.
