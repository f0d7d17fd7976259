# A menu on the way lets a caller's tenant learn where another tenant forwards its calls

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** the colleague is shown the name and the caller ID of gamma's phone. So acme learns that beta sends its calls to gamma, and who took this one.

**Cause, as read in the code:** internal/call/connected.go, wayOut reads only the present hunt. A menu starts a new one (scripted.go, onward) whose root has the menu's own tenant's number, so the caller's leg is taken to have dialled that, and aliasOf then hides nothing.

**Test.** [The script](../../test/repro/office-menu-shows-other-tenants-forward) has the steps, and is expected to fail.
