# A named sound was replaced in silence

**Fixed.** Found by a model that tested the operator's tools and had written none of it. `test/repro/operator-dry-run-hides-replaced-sound` shows it.

**How it showed.** Other audio under a stored name changed a greeting, even another tenant's, and no dry run listed it.

**Cause.** All tenants share one set of names, and the difference left audio out.

**Fix.** Whatever plays a replaced sound is listed as updated. The change is refused unless it names the sound for each tenant that plays it.

**Test.** `TestASoundIsReplacedOnlyForThoseNamedAndIsListed`

**Cost.** Two tenants cannot have different sounds of one name.

**On the way.** A set of names for each tenant would need a migration, and was not built.
