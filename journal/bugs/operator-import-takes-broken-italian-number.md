# An import stored broken numbers as emergency caller IDs and forwards

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** The local Italian number 69881234 became +3969881234, and a number with a plus was taken with a digit missing.

**Cause.** Where a country has no national prefix, only the length was checked. A number with a plus was not checked at all.

**Fix.** The first must be valid in its country's plan, and the second must have a possible length. A German number such as 49211234567 is still refused, since it may be local or whole.

**Test.** `TestAnExportsNumbersAreNeverGuessed`
