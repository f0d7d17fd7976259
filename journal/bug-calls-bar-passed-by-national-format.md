# The bar was passed by dialling the home country's code first

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A phone that may not call abroad or premium numbers reaches them by dialling its own country code first.

**Cause.** routing/numbers.go: e164 takes any digits after a plus for a whole number, barred sees the home country's code, and ForTrunk then cuts that code off, which leaves the carrier's international or long-distance prefix.

**Fix.** A number with a dialling prefix or a service code after its country code is sent to no trunk of that country, and gets 404 from a tenant there.

**Test.** `TestTheBarJudgesTheNumberThatTheCarrierReads`. The script is `test/repro/calls-bar-passed-by-national-format`.

**Cost and what failed.** The first fix read `+44 0…` as `+44…`, to be kind to people who write `+44 (0)20`. The script still failed, since digits that nobody had meant reached the carrier, so that reading was taken out.
