# A webhook got a record's times in the sending member's zone

**Found by** a model that checked a record of requests against the promises, on servers in different time zones.

**How it showed.** The webhook's copy of a record had other text than the listed one, and than a repeated copy from another member. The instants were the same.
The finder had its checker compare instants. A second reader called that weaker, so the checker compares the text again.

**Cause.** Only listings put a record's times into a zone. The sinks wrote them as they were decoded, in the machine's own.

**Fix.** One function prepares a record for output, and the sinks give it UTC.

**Test.** `TestAWebhookGetsTheSameTimesFromAMemberInAnyZone`, which failed before the fix.

**Cost.** None for a receiver that reads the offset.
