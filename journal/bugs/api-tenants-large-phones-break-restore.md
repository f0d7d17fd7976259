# Large phones broke every restore

**Fixed.** Found by a model that tested the API and had written none of it. `test/repro/api-tenants-large-phones-break-restore` shows it.

**How it showed.** With ten phones of 1 MB, `restore` failed with "invalid store transaction".

**Cause.** A request to the store had eight chunks, whatever their size.

**Fix.** A request also ends at 1 MiB.

**Test.** `TestManyOfTheLargestThingsAreStoredInOneChange`

**Cost.** None that is known.
