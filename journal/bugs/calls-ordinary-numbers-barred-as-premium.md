# Ordinary numbers are barred as premium ones

**Found by** a model that tested the bar on premium numbers and had written none of it.

**How it showed.** A tenant with no `allow` gets 403 for ordinary numbers of its own country: `0118 496 0123` in Reading, `01 555 0123` in Dublin, and `900 123 456`, which is free in Spain. The neighbouring codes reach the carrier. What these ranges are is from the model's knowledge, and was not checked against a regulator's plan.

**Cause.** `costly` in routing/numbers.go has `+44118` and `+35315`. Those are short codes, dialled with no national prefix, and after a country code the same digits are area codes. Its `+3490` takes in 900.

**Fix.** Numbers of the length that Reading's, Dublin's and Spain's free ones have are ordinary. The short codes and the longer premium numbers with the same first digits stay barred.

**Test.** `TestOrdinaryNumbersThatBeginLikePremiumOnesAreNotBarred`. The script is `test/repro/calls-ordinary-numbers-barred-as-premium`.
