# No entry was taken from a phone whose CSeq rises by two

**Fixed.**

**Who found it.** A model that tried inputs like those in other systems' public reports.

**How it showed.** A menu asked for each entry by INFO again, without end.

**Cause.** Any step over 1 passed for a lost request, though RFC 3261 §12.2.2 allows it.

**Fix.** A step counts as a gap only if it is larger than the least that the end has made. The first cannot be told from a lost key, so such a phone may be asked again once.

**Test.** `TestKeysAreTakenFromAPhoneThatCountsItsRequestsInTwos`
