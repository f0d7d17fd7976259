# Ten large phones made every backup unrestorable

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** The restore failed with "invalid store transaction".

**Cause.** A request to the store had eight chunks, whatever their size.

**Fix.** Requests are bounded by bytes.

**Test.** `internal/provision/large_test.go`.

**Cost.** None.
