# A disabled trunk took and refused its twin's calls

**Found by** a model that tested carriers' settings and had written none of the code.

**How it showed.** Two trunks had one host. The disabled one came first by name, so every incoming call got 503.

**Cause.** The tie was broken by name alone.

**Fix.** A trunk in service wins it.

**Test.** `TestTrunksAreKnownByAddress` has a disabled twin. The script is `test/repro/field-disabled-twin-refuses-calls`.
