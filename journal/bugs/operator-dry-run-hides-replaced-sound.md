# A dry run hid a replaced sound

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** A greeting changed after a dry run that listed nothing.

**Cause.** The difference left sounds out.

**Fix.** A replaced sound is listed.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** None.
