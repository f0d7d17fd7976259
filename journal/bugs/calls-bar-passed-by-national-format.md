# The bar was passed by dialling the home country's code first

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A phone that may not call abroad or premium numbers reaches them by dialling its own country code first.

**Cause.** routing/numbers.go: e164 takes any digits after a plus for a whole number, barred sees the home country's code, and ForTrunk then cuts that code off, which leaves the carrier's international or long-distance prefix.

**Fix.** A number with a dialling prefix after its country code is sent to no trunk of that country, and gets 404 from a tenant there. One that begins with a service's digits, such as `+1 911…`, is sent to no trunk that takes the code off.

**Test.** `TestTheBarJudgesTheNumberThatTheCarrierReads`. The script is `test/repro/calls-bar-passed-by-national-format`.

**Cost and what failed.** The first fix read `+44 0…` as `+44…`, to be kind to people who write `+44 (0)20`. The script still failed, since digits that nobody had meant reached the carrier, so that reading was taken out.

It also refused a service's digits on every trunk. The lab's `server-loss` then failed with about 60 wrong refusals in each run, since it dials `+1 311…`, which no carrier can misread. The small scenarios in CI have too few tenants to reach that code.
