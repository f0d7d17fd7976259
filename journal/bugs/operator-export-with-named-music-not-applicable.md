# An export with music named through the API could not be applied

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** `apply` refuses what `export` printed, once any tenant's music was given by name under `audio`, as the API requires.

**Cause.** source.YAML (internal/provision/source/source.go) takes any music that does not begin with `stored:` for a WAV file, but edit.music stores any name, and Export prints it.

**Fix.** `export` writes such a name as `named:NAME`, and `apply` takes the prefix off.

**Test.** `TestMusicOfAnyNameIsExportedSoThatItApplies`. The script is `test/repro/operator-export-with-named-music-not-applicable`.

**Cost and what failed.** Writing `stored:NAME` was rejected, since the cluster may have both names. So was trying the file first, since a stray file would then replace the music.
