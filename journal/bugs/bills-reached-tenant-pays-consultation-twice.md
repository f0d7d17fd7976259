# A tenant that was passed a call by another, and makes an attended transfer, is billed for longer than it had the call

**Fixed.**

**Who found it.** A model that tested bills and had written none of it.

**How it showed:** a customer talks to acme for 15 s and is transferred to helpdesk, whose agent consults a colleague for 10 s and transfers.
Helpdesk had the call for 14.1 s. Its inbound record has 24.1 s, no doubt, and an `answered_at` 10 s before its `started_at`. The consultation has its own record of 10 s too. With a blind transfer it is right.

**Cause:** internal/records/tenants.go, `Record.For` adds up the reached tenant's legs, which overlap during a consultation, and bounds the sum only by the whole call's length.
This is not the known `AnsweredMS` bug: no menu or queue takes part. Any two legs of one reached tenant at once (a supervisor, two of its phones joined by a transfer) should do the same; those were not run.

**Fix.** The call keeps the times in which each other tenant had it, by a leg or by a script. The tenant's bill is their union, within the call's own. See [the design](../bills-by-arrival.md).

**Test.** `TestOtherTenantPaysEachSecondOnceThroughAnAttendedTransfer`, and [the script](../../test/repro/bills-reached-tenant-pays-consultation-twice).

**Cost.** It needs level 3. A call that was taken over below that level is billed as before. `reached` has two more fields.
