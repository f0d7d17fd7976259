# A namesake saw a deleted tenant's live call

**Found by** a model that tested the API and had written none of it.

**How it showed.** A tenant was deleted during a call, and another was made with its name. The new token listed that call, could hang it up, and later read its record.

**Cause.** Records were hidden by their end, and live calls not at all.

**Fix.** A tenant's token sees only calls, live or recorded, that began after its name was last deleted.

**Test.** `TestANamesakeSeesNoCallThatBeganBeforeItsTime`.

**Cost.** One more read of the store for a tenant's request about calls.
