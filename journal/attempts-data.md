# What came of the leads on records, sound and backups

| The fault | What was done | Result |
|---|---|---|
| After a force, the ledger has calls of a server that the root never knew. | Ran `TestTheOwnerOfACallIsListedAgainAfterTheLogsHaveParted`. | Fixed before |
| After a force, answered calls lack a record, a receiver keeps a wrong bill, or an uncommitted record replaces a true one. | A script and three tests | [Fixed](bugs/store-force-strands-live-calls.md), as far as a fix can go |
| An archive lies beside a journal from another time. | A seeded test | Real, and [fixed](bugs/archive-beside-another-journal.md) |
| A recording lacks speech and lists no gap. | A lab run and two tests | [Fixed](bugs/recording-hides-lost-speech.md) |
| A recording lacks its callee's first quarter of a second, and lists no gap. | Read the stored file, and ran four tests and two scenarios. | [Fixed](bugs/recording-lacks-speech-unlisted.md) |
| A recording in a room lists no gap for another party's lost speech, and loses all voices beside a paused or `never` party. | A script and three tests | [Fixed](bugs/centre-room-recording-lacks-voices.md) |
| On busy cores, recordings lack sound and list no gap. | Ran `contact-centre` with every phone recorded, on three cores. | Real, and [fixed](bugs/recording-ahead-of-its-time-is-overwritten.md) |
| On busy cores, a queue's callers are offered out of order. | Five such runs, one of them with one offer at a time | A delay of seconds is [fixed](bugs/queue-caller-works-through-stale-hints.md). On starved cores, offers that are made together still ring up to 0.9 s out of order. |
| Disks that hang for over 10 s cost sound. | The soak of sound | [Fixed](bugs/slow-disks-shorten-sound.md) |
| Calls go unrecorded past the quota, or in G.722. | Read | Not changed. The first is what the quota asks for, and the second needs a new decoder. Both are reported. |
| Sealing does not compare with what was stored. | The soak of sound, with empty, old and damaged disks | No file lacked a packet. |
| A closed mailbox's lamp, music under a lock, a database that slows, end marks below level 3, a restore just after founding, slow syncs of chunks, long recordings on a slow link | A test each | [Fixed](bugs/smaller-leads-on-sound-and-records.md) |
| A serial webhook gets its backlog slowly. | Its script, with `ss` | [Fixed](bugs/serial-webhook-slow-again.md) |
| EHLO has a bare host name. | A script | [Fixed](bugs/sounds-mail-fails-at-strict-servers.md) |
| A mailbox that was closed by mistake cannot be reopened. | A test | [Fixed](bugs/closed-mailbox-cannot-be-reopened.md) |
| A sole founder's old image confirms what is later set aside, and after an hour expires sound. | Read [the proof](bugs/store-sole-founder-goes-back-whole.md) again. | It holds, and covers expiry too: a true cluster of one must delete what is past its time. |
| Millions of recordings could exhaust the members' memory. | Put the notes of a million in the ledger's kind of tree. They took 537 MiB. | [Fixed](bugs/recordings-exhaust-memory.md) |
| `status` gives a read 1.5 s, whatever the disks take. | Read | Fixed before. Its patience follows the members' syncs. |
| A deleted recording leaves parts in a backup. | Ran `TestAPartWithoutItsRecordingIsNotRestored`. | Fixed before |
| A gateway's 404 passes for a lost object, and failed reads raise no trouble. | Ran `TestAnObjectIsMissingOnlyIfABucketThatWorksLacksIt` and `TestOneMemberFetchesFromASlowBucketAndAFailureIsATrouble`. | Fixed before |
| A mail that is too large, a lost object with a dead member, two parkings, a deletion's date that goes back, "0 sound files still to copy" | Read | Fixed before |
| With S3 hung, `backup` blames the store. | Read | A member now gives a download up after 10 s, before its asker does, so its error is the one passed on. |
| A cluster that is restored beside the live one registers its trunks. | Read | True. The manual now says to keep it from the carriers. |
| A live member that is removed and then stopped must be removed again. | Read | Not changed. It is still a server, and a change of secret that passed over it could cut off one that is only restarting. |
| Members with different `retention_days` list different records. | A script and a test | [Fixed](bugs/store-one-members-retention-deletes-records.md) |
| A message that ends before anybody notices a cut counts as heard. | A script and a test | [Fixed](bugs/office-message-heard-in-unnoticed-cut.md) |
| A recording's webhook has 5 s. | Read | No fix was tried. |
| A backup is taken during changes. | `TestABackupDuringChangesHasOneProvisioningAndEveryNoteThatStayed` | It restores. Its provisioning is of one moment, and its notes are read after that, so it lacks those that were deleted meanwhile. |
| A member without `mail` may win the first retries. | A test | [Fixed](bugs/member-without-mail-takes-mail.md) |
| A backup during changes may not be one state. | A test that changes things at the right moment, and a backup that starts again after any change | [Open](bugs/backup-mixes-two-moments.md) |
