# One tenant's named sound replaced another's

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** A change that gave one tenant "welcome" changed another's greeting.

**Cause.** All tenants share one set of names for sounds.

**Fix.** A change that replaces a sound is refused if another tenant plays it. The names are still shared.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** The second tenant must choose another name.
