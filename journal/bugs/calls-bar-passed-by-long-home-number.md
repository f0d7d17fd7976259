# A foreign number behind +1 passed the bar

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A tenant that may not call abroad dialled +1 44 20 7946 0123. A North American trunk with `number_format: national` was sent 442079460123.

**Cause.** The bar saw the home country code, which the trunk then cut off. Nothing checked the length behind a plus.

**Fix.** Such a trunk takes no number with more than ten digits behind the 1.

**Test.** A case of `TestAServicesDigitsGoOutOnlyBehindTheCountryCode`, and `test/repro/calls-bar-passed-by-long-home-number`.

**Cost.** None.
