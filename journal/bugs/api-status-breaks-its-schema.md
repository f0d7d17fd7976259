# The status has a field that its schema forbids

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/api-status-breaks-its-schema` shows it.

**How it showed.** `/v1/self` and `/v1/status` had `reseals`, which the API's description did not list. A client that checks answers against it refused them all.

**Cause.** That field and `lacks_records` were hidden from the description, whose schemas forbid what they do not list.

**Fix.** They are described.

**Test.** `TestNoFieldThatIsSentIsLeftOutOfItsSchema`.

**Cost.** None.
