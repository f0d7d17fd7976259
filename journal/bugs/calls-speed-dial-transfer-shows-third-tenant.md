# A transfer could show where another tenant forwards its calls

**Found by** a model that tested the fixes of transfers and had written none of them.

**How it shows.** A phone calls another tenant by a speed dial, and that tenant forwards to a third. When the phone transfers the call, its colleague is shown the third tenant's caller ID.

**Cause.** A transfer shows the number that its tenant had dialled in place of the party's own. `aliasOf` finds that number in the record, which here has only the speed dial's extension.
The tester saw the like once each after an attended transfer, and after another tenant had passed the call on with its number withheld.

**Fix.** Each leg [stores what its tenant knows](../who-is-there.md) of the far end.

**Test.** `TestATransferShowsNoTenantBehindTheOneThatItKnows`, and `test/repro/calls-speed-dial-transfer-shows-third-tenant`.
