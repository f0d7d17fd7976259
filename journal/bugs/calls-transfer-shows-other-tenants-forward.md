# A transfer showed where another tenant forwards its calls

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** One tenant called another, which forwarded the call to a private mobile. The first transferred the call blind, and its own phone was shown the mobile's number.

**Cause.** A party without an extension was shown by its number to any tenant. For a leg that we called, that is the destination of the forward.

**Fix.** Another tenant's outside party is shown by the number that the transferor has dialled or been shown, or else as anonymous. A caller whose number the transferor has already been shown keeps it, and an emergency service gets the real one.

**Test.** `TestTransferDoesNotShowWhereAnotherTenantForwards`, and `test/repro/calls-transfer-shows-other-tenants-forward`. `TestTransferShowsACallerThatAnotherTenantHasForwarded` keeps the other side.

**Cost.** None.
