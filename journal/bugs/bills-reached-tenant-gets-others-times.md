# A tenant that had only the middle of a call gets another part's `silent_ms`, and an `answered_at` after it had left

**Fixed.**

**Who found it.** A model that tested bills and had written none of it.

**How it showed:** a call lives through a stall of 5 s at acme. It is later transferred to helpdesk, which talks for 6 s with unbroken audio and transfers it back for 10 s.
Helpdesk's record has `silent_ms` 5029 of 6041, which billing.md invites one to credit, and an `answered_at` that is 10 s late (that part needs no fault). `billable_ms` is right.

**Cause:** internal/records/tenants.go, `Record.For`: `min(r.SilentMS, view.BillableMS)`, and `AnsweredAt = r.EndedAt - BillableMS`.

**Fix.** Both come from the times in which that tenant had the call. See [the design](../bills-by-arrival.md).

**Test.** `TestOtherTenantsRecordHasNoSilenceFromBeforeItsPart`, and [the script](../../test/repro/bills-reached-tenant-gets-others-times).

**Cost.** It needs level 3.
