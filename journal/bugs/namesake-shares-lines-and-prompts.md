# A deleted tenant's calls took its namesake's lines and heard its prompts

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** The old calls counted against the new tenant's `max_calls`, and played its replaced prompts.

**Cause.** Both were found by the tenant's name alone.

**Fix.** A leg counts under the date of its tenant's last deletion. A prompt of a tenant that is gone names none.

**Test.** `TestAFormerTenantsCallTakesNoLineOfItsNamesakes` and `TestAFormerTenantsCallHearsNoPromptOfItsNamesakes`.

**Cost.** The count needs level 3. A namesake's calls from before the upgrade are counted apart from its later ones, so it may pass its limit until they end.
