# A transfer of another tenant's party showed a withheld number

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** A transfer to `*67` and a number showed the other tenant's number. So did one after that tenant had withheld it. A forward to a third tenant showed that one's.

**Cause.** [An earlier fix](calls-transfer-shows-other-tenants-forward.md) showed the party by its own tenant's number, and dropped the wish for privacy.

**Fix.** The party is shown by what the transferor has dialled or been shown, and can be withheld.

**Test.** `TestTransferOfAnotherTenantsPartyCanBeWithheld`. `test/repro/calls-transfer-alias-ignores-withholding` has all three cases.

**Cost.** None.
