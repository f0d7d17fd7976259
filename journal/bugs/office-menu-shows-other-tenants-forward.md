# A menu on the way lets a caller's tenant learn where another tenant forwards its calls

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** the colleague is shown the name and the caller ID of gamma's phone. So acme learns that beta sends its calls to gamma, and who took this one.

**Cause.** internal/call/connected.go, wayOut reads only the present hunt. A menu starts a new one (scripted.go, onward) whose root has the menu's own tenant's number, so the caller's leg is taken to have dialled that, and aliasOf then hides nothing.

**Fix.** A leg learns the number by which it left its tenant as soon as anything takes the call, a script too. A hunt that another tenant's script starts, or that an attended transfer brings along, no longer changes that.

**Test.** `TestAnotherTenantsMenuDoesNotShowWhereItsNumberLeads`. [The script](../../test/repro/office-menu-shows-other-tenants-forward) has the steps.
