# A callee that answered while the servers' links stalled was billed short

**Fixed.**

**Found by** a model that tested bills under faults on real processes.

**How it showed.** TCP between the servers stalled for 17 s, while their leases held. A carrier whose address was not on the call's owner answered meanwhile. Its leg of 17.8 s was billed 6.3 s, with no doubt.

**Cause.** A server kept a 200 from UDP for only 5 s. The link lost the early copies, so the owner took a late one for the first.

**Fix.** A server sends the first copy of a 200 ahead of each later one, as it already did for a BYE.

**Cost.** A server remembers when the last 16,384 answers that it passed on came. Each repeated 200 costs one more message between servers, and may get a second ACK.

**Tests.** `TestALateCopyOfAnAnswerFollowsItsFirst` and `test/repro/bills-answer-in-stalled-links-billed-short`.
