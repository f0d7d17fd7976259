# A 9 for an outside line dialled abroad

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A North American phone that dials 9 for an outside line before a home number calls India or Afghanistan.

**Cause.** routing/numbers.go e164 has no case for over ten digits with neither prefix in North America, and so takes them for a whole international number. routing_test.go has such a case, so this may be meant, but the manual does not say it.

**Fix.** In North America, more than ten digits without `1`, `011` or a plus are no number, and get 404.

**Test.** `TestADigitForAnOutsideLineDialsNoOtherCountry`. The script is `test/repro/calls-nine-first-dials-abroad`.

**Cost and what failed.** Such a phone must dial `011` or a plus before a number abroad, as the manual always said. One case of `TestDial` had expected the old reading.
