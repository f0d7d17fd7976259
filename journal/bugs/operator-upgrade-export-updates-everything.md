# After the upgrade from format 1, everything counted as updated

**Found by** a model that tested the store and upgrades and had written none of the code.

**How it showed.** After the upgrade from format 1, `apply --dry-run` of an untouched `export` lists every thing as updated, so real changes cannot be seen.

**Cause.** internal/provision/directory/change.go, With compares stored values byte by byte, and the first byte is codec.Version.

**Fix.** Values are compared without the byte that gives their format.

**Test.** `TestWhatFormat1StoredIsNotTakenForChanged`. The script is `test/repro/operator-upgrade-export-updates-everything`.
