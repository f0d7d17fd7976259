# If a phone sends an attended transfer's REFER on the consultation, the other tenant in the first call is billed too little or too much

**Fixed.**

**Who found it.** A model that tested bills and had written none of it.

**How it showed:** a phone of acme talks to another tenant's phone, holds, consults a colleague, and sends the REFER on the consultation.
A tenant that had been called talked for 20 s: its records say `no_answer` with 0 ms, and 5 s. A tenant that had called talked for 18 s: it has two outbound records, of 15 s and 13 s.
No doubt is given. The leg's own line is right. With the REFER on the first call both are right.
Related, with an ordinary REFER too: a tenant that is consulted and answers gets, beside its true record, one with the cause `no_answer` and no legs, so a missed call that never was (L8).

**Cause:** internal/records/tenants.go, `Record.For` bounds a reached tenant's bill by the length of the call to which its leg has moved, here the younger one.
The older record then has no leg of that tenant: it gives nothing (and `no_answer`) if the tenant was reached, and its whole length if the tenant was the caller.

**Fix.** The call keeps the times in which each other tenant had it, by a leg or by a script. The tenant's bill is their union, within the call's own. See [the design](../bills-by-arrival.md).

**Test.** `TestOtherTenantPaysEachSecondOnceThroughAnAttendedTransfer`, and [the script](../../test/repro/bills-refer-on-consultation-misbills-other-tenant).

**Cost.** It needs level 3. A call that was taken over below that level is billed as before. `reached` has two more fields.
