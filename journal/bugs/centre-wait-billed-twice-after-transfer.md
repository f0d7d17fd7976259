# A tenant is billed twice for a caller's time in its queue, if another tenant's phone waited there and then handed the call over

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** helpdesk had one call for about 14 s. Its two records have `billable_ms` of about 10 s and 14 s, with no doubt.

**Cause:** internal/records/tenants.go Record.Absorb copies the consultation's Reached with its AnsweredMS, which also stays in the consultation's own record. Record.For adds it to both.

**Fix.** `Absorb` copies the tenant without its time, which stays in the consultation's record alone.

**Test.** `TestConsultationKeepsItsOwnTimeInAMenu`, and [the script](../../test/repro/centre-wait-billed-twice-after-transfer).

**Cost.** None.
