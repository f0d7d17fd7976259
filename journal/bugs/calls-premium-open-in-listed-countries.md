# Premium numbers went out in the countries of the built-in list

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** +39 166, +32 702 and +33 836 reached the carrier without `allow`.

**Cause.** libphonenumber was asked only about countries that the list lacks.

**Fix.** Both bar a number. Britain's 084 and France's 081 and 082 stay open, since they are everyday service lines. The tester had counted +44 844 too, and that case was taken out of the script.

**Test.** `TestPremiumNumbersAreBarredInEveryCountry`. [The script](../../test/repro/calls-premium-open-in-listed-countries) has the steps.

**Cost.** A tenant that calls such a number needs it in `allow`.
