# A carrier leg outlived its payer's max_call_s

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A carrier call that a tenant pays for goes on past the tenant's max_call_s.

**Cause.** call/bridge.go CallerAnswered sets Until once, from the record's tenant and the caller's answer. Neither a leg that another tenant pays for, nor one that transfer.go join brings from an older call, shortens it.

**Fix.** Each leg that a tenant pays for has a deadline of its own, which it keeps in any call that it joins.

**Test.** `TestEachCarrierLegKeepsToItsPayersLength`. The script is `test/repro/calls-length-limit-escaped`.

**Cost and what failed.** A saved leg has one more field.
