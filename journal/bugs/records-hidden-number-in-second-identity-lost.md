# `hidden_from` lacked a number that came second

**Fixed.**

**Who found it.** A model that tested [a fresh fix](hidden-callers-number-is-lost.md) and had written none of it.

**How it showed.** With a sip and then a tel value in P-Asserted-Identity, the record had `alice`.

**Cause.** Only the first value was read.

**Fix.** All are read, and a number wins.

**Test.** `TestAHiddenCallersNumberIsRecordedForTheOperatorAlone`. The script is `test/repro/records-hidden-number-in-second-identity-lost`.
