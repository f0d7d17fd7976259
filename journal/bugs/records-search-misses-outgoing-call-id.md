# A search missed the Call-ID that a carrier quotes

**Found by** a model that tested connectors and the API, and had written none of the code.

**How it showed.** `records --search` with the whole Call-ID of a leg that we had called found no record. One character less found it.

**Cause.** Any 24 hexadecimal digits were taken for a call's id, and our own Call-IDs have that form.

**Fix.** They count as an id only if a record has it. Otherwise the records are searched as for any text.

**Test.** `TestASearchFindsACallIDThatLooksLikeACallsID`. The script is `test/repro/records-search-misses-outgoing-call-id`.
