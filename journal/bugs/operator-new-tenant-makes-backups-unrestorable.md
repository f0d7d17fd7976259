# A new tenant made every later backup unrestorable

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** A tenant whose country code was a short route's prefix was accepted, and the restore then refused the file.

**Cause.** The route was checked only when a change named it.

**Fix.** A change is checked against what it would spoil, and a backup only for its form.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** Such a change is refused.
