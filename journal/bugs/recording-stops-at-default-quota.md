# A tenant that records always stopped recording after 170 hours

**Fixed.**

**How it showed.** `recording_mb` was 10,000 unless it was set, and nothing expires by default. So every contact centre came to the limit, after which its calls went on unrecorded. `status` warned only then, and nothing said which calls had been missed.

**Fix.** There is no quota unless one is set. `status` warns at 80% of each of the three limits that stop recording: a tenant's quota, a member's disk and the number of files. The record of a call whose recording was refused names the tenant in `unrecorded`.

**Options.** Refusing calls that cannot be recorded would turn a full disk into an outage. Deleting the oldest recordings would lose data that was confirmed.

**Cost.** One tenant's recordings can now fill the members' disks, which also stops voicemail. A provider who wants to prevent that sets `recording_mb`.

**Test.** `TestACallIsRecordedUnlessAQuotaWasSetAndThenItsRecordSaysSo` and `TestTheOperatorIsWarnedBeforeRecordingStops`.
