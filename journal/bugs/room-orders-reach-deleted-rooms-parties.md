# Orders to a new room muted or removed the parties of a deleted one

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** It was read in the code, and then shown in a test. A deleted room's meeting goes on, and its parties obeyed the API's orders to a new room at that extension.

**Cause.** An order named its room by the extension alone.

**Fix.** It uses the name that the room has in the ledger, which counts the deletions.

**Test.** `TestAPartyObeysOnlyTheOrdersToItsOwnRoom`.
