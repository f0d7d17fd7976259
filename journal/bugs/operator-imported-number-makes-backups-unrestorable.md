# An imported number made every later backup unrestorable

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** A number that a queue listed as an outside agent was accepted, and the restore then refused it.

**Cause.** The import skipped a check that the restore made.

**Fix.** A change is checked against what it would spoil, and a backup only for its form.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** Such an import is refused.
