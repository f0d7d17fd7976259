# Checks that can fail, in a CI that does not fail by chance

## Problem

Several checks had been loosened as runs failed on a crowded machine, so a green run said less than it seemed to. A model that had written none of them took the allowances out, and removed their reasons instead.

| Check | It allowed | Now |
|---|---|---|
| The audit's short run | Any breach of eight rules, and of four more if the recorder stood still | Every finding fails it. Its files are in memory, since the reason for the eight was one slow write to a shared disk. |
| The lab's runs and the demo | A failing verdict, if the lab ran late | Only the expected verdict passes. Each run has four cores of its own, and its files in memory. |
| Three tests of the relay's handover, in four cases | A skip, if the machine was "too busy" | They run on a stepped clock, which moves only once every thread of every relay has made a turn. Each packet is sent once. |
| Two tests of audio that waits for an heir | Any number of tries | The same clock, and one try |
| The test of a reloaded firewall | Its last assertion was left out without `nft` | It fails in CI |
| The tests of open bugs | One that could not build or lacked a tool was only logged | It fails |

The relay's tests still catch what they are for. With no overlap, with packets parked for 2 ms, and with `Await` doing nothing, one of them failed each time.

## The lease

The audit's run and the lab's `small-server-loss` use the shipped lease of 30 ms. In the lab's run the loss was reported after about 30 ms, so the lease had come down from the 160 ms of a new server.

The other runs keep 160 ms, which the manual gives for virtual machines. A real-time thread on each of four cores saw its host stall it for 30 to 41 ms three times in 40 minutes, and the lab fails a run for a false takeover.
Those five runs passed once at 30 ms too.

## The race detector

It now covers the store's members and ledger, the archive, leases, the warden, addresses, the transport and the relay. **It found no race.**

The archive's tests timed out under it because SQLite is C translated to Go, so that the detector and its checks of pointers watch each of SQLite's own reads. One test took 82 s of processor time, most of it there.
Without the checks of SQLite's pointers, and with four cores to themselves, they all pass. On busier cores two more tests failed for slowness: a batch of 8 MB outlasted the ledger's election time again and again, and a frozen member was left more heartbeats to answer than the test allows.

No lease or election outlasts such a slowdown. So `scripts/races` judges these packages only by the detector's reports, and their assertions are judged in the ordinary run. It collects reports from every process, also from one that a test kills, which an exit status would miss.
It gives a package 6 minutes, and says which did not finish. With 4 minutes on a crowded machine, the members' and the archive's tests did not. Run to their end by hand, they showed no race either. The members' often did not finish in CI for another reason, [a deadlock](bugs/root-locks-up.md).

Compiling SQLite and zstd without the detector did not work. It gave hundreds of reports inside the standard library's caches, probably because generic code that they share was then linked without it.

## Tests that fail now and then

The audit's run and the lab's seven runs each passed ten times of ten, on four cores that other tests kept busy at a low priority. Those other tests were the packages of the relay, the transport, trunks, marks, leases, the warden, addresses, the node,
the ledger, the sinks, the admin API and the lab's parts, each ten times over. One failed once:

| Test | Cause | Mend |
|---|---|---|
| `TestCallsThroughKamailio` | rtpengine got no processor for a second, and dropped its queue. | The package runs alone. It also drew its network at random, and now claims one. |

`TestABackupOfMuchMusicAndLargeRecordsIsRestored` failed once on three cores that it shared with the interop tests: its client lost the connection, which takes a ping that is unanswered for 2 s.
The node and `backup` pass music one piece at a time, but the test read all 280 MB into one buffer. Its heap reached 1.5 GB, and one collection during the buffer's growth took 920 ms. It now reads as `backup` does, and compares the same bytes.
That is the likely cause and no more, since four further runs of the old test passed, two of them on one core. [`backup` itself once failed so too](bugs/backup-of-many-phones-loses-its-connection.md).
That was the only failure in ten runs each of the command's tests without the lab's and of the interop tests, side by side on three cores. The packages that CI judges under the race detector passed six runs of six there.

`TestAMarkWithACipherThatThisReleaseLacksEndsInAReset` later failed 4 times in 20 runs of the transport's tests, half of which were beside busy loops. It passed only if the phone's delayed ACK came after the crash and drew a reset, and with a pause before the crash it failed at once. The phone now sends a keep-alive in that ACK's place. A silent phone is reset because the registrar asks for it, as it does for every binding without a connection. Another test covers that.
The transport's tests of outages gave the heir an outage of a millisecond or so. A delay in making a mark could then date the phone's last bytes after the heir's start, which failed a new test 3 times in 150 beside other processes. The rig now leaves 2 s.
With about 200 test processes on three cores, that test still missed its phone's stall 4 times in 500, perhaps because the phone's kernel had not yet sent the bytes. A form that declared the stall itself was weaker, so the first form is back. It passed 40 runs of 40 at a usual load, and those four misses are not traced.
Under the same load, `TestAnHeirDatesTheInvitesThatWaitedThroughAnOutage` lost a message once in 1,150 runs, and one dial never connected. Neither was traced.
Both tests' misses were later drawn with one long delay each, though nothing shows that the load caused them in this way. An heir that takes 7.5 s from its start to the adoption no longer assumes an outage, and so never looks for the stall. A phone whose bytes stay lost for 25 s more at the second heir is never heard.
The test of the stall passed 40 runs on a path that lagged by up to 300 ms a packet, and 60 in which its process was stopped again and again for up to 100 ms. So neither test was changed.

The packages of the store's members, the ledger's log and the archive passed three times of three. `TestAMemberThatWasAwayIsNotFlooded`, whose count depends on timing, saw 1 to 56 MB in 23 runs, and allows 166.

The members' tests were then read for orders of events that nothing enforced. That found [a force that dropped a write](bugs/store-force-drops-held-write.md), and these, none of which had been seen to fail:

| Test | It assumed | Now |
|---|---|---|
| Those that force a member | That the member has every write | A new site waits until each has. |
| Those that flip a bit | That the tally has seen the value, that no founder joined late as a copy, and that etcd moves no page meanwhile | They wait for the first two, and hold etcd's writes. |
| `TestABadDiskRejoinsAsALearner` | That the others hear within 1 s how far the member got | It waits until they have. |
| `TestAForceOfARemovedMemberIsWithdrawn` | That in some try within 40 s the member applies its removal before it is cut off | The removal is written into its log. |
| `TestAFounderThatNotedOthersNeverServesAlone` | That the note is written before the stop | It waits for the note. |
| `TestANodeLearnsThatItsHistoryWasGivenUp` | That the node has read the old history before the others start | It waits for that read. |

Under the race detector, eight at a time beside other suites on three cores, eleven of the members' cases timed out. The logs of three were read. Two show elections and requests that outlast their time-outs, and one [a real fault in founding](bugs/store-founding-left-half-done.md).

**The audit's run and the lab's need the idle cores that CI gives them.** With several other test suites on the same four cores at the same priority, and a load average near 100, two audits of nine each had one bill outside its limit, by 28 and 157 ms.
One lab run of seven ran 520 ms late itself, and failed on a drain's gap and on refused calls. In those audits the median error of an attended transfer's bill was 0 ms, so the tail is taken for starvation. The single cases were not traced.

The test that once failed CI after 514 s cannot be named, since that log is gone. `.ci/run` now ends with the names of the tests that failed.

A later CI failed on `TestAFlawThatALearnerCopiesIsMendedInBoth`, which had found [a real bug](bugs/store-copy-cleared-by-stale-comparison.md).

## A true record that the audit called wrong

On a crowded host, the audit's short run failed for two records with 50 ms of `silent_ms` and no fault. A listener had missed 100 ms during both calls, so the records were right. Probably a 30 ms lease had lapsed; the nodes' logs were not kept.
The rule allowed such silence only if the recorder itself had stalled, but one core can stall alone. It now also allows as much as one of that call's listeners missed, or any listener if nobody talks in it. Silence that nobody heard still fails it.
A model that had not written the change agreed that the old rule was wrong, and showed that a first version let any call's gap excuse another's record. That is still so for calls without talk, for which the rule is looser than it was.

## Freezing the tests on purpose

CI then failed twice in a row, each time on another test. Its host blocks threads for 60 to 110 ms every two minutes, which busy loops do not imitate.
So each test ran in a process of its own, and was frozen from one to 25 times a second, for up to 150, 200 or 400 ms: all its processes, one node or phone, or a third of one process's threads.
A node's warden has to be stopped first, or it sees the stop and surrenders the lease.

| Tests | Runs | Failed |
|---|---|---|
| Packages with sockets, processes or the real clock, without the next row. A seventh of the runs had no freezes. | 4,564 | 14, see below |
| The store's members, the ledger's log and the archive | 512 | 1 |
| Packages that CI judges under the race detector, without the admin API | 465 | 0 |
| The admin API and its pages, once more | 70 | 0 |
| The commands, without the lab | 49 | 0 |
| Upgrades, without the rolls | 8 | 0 |
| Real phones and carriers, before the relay's fix | 84 | 24, all for [a real bug](bugs/stall-spoils-keys.md) |
| The same, after it | 67 | 0 |

Six of the 14 compared an older binary with a newer `openapi.yaml`. The other eight ended in the same second without a word, probably by a signal from outside, and each passed its later runs.
Each of the 11 property tests that draw a seed through rapid passed 20,000 cases, which is 200 runs of CI.

Reading found these, none of which had been seen to fail:

| Tests | They assumed | Now |
|---|---|---|
| Real phones and carriers; planted panics | That a lease of 160 ms never lapses, although they count takeovers and judge no speed | The lease is 1 s. A partition lasts from its fence. |
| Those, and the commands' | That a shared disk is never slow | Their clusters' files are in memory. |
| The relay's, and the lab's carrier | That no two tests draw one network | They claim it. |

**`TestAReadWaitsForNoFollowersDisk` assumed that no election falls into its first half second.** It failed once in 43 runs, when the leader was replaced and the election waited for the slow disks. A leader that is silent for 140 ms is rightly replaced.
That time also paces the members in four other ways, so raising it for the test would change what is tested.
The test now compares both logs' terms around a read that waited. It fails if they are the same, and otherwise plays another round, up to ten. It passed 90 runs of 90 on two crowded cores.
In 60 of them its members were frozen for 100 to 300 ms about once a second, and three of those met an election that would have failed the old test.

Most interop tests with cases ran one after another. Side by side, twelve at a time, they take 200 s in place of 382. With that, and the races of packages that mostly wait on shared cores, CI took 11 min 26 s in place of 12 min 26 s, in one run each.

## Keys that real phones typed as an address went home

CI once failed two cases of `TestMenusAndVoicemailGoOnThroughFaults`, and kept only part of one case's logs. Under load the case with SRTP failed again, once in six runs: the restarted server became steady after 21 s in place of 10, so its address went home in the middle of a PIN, and the mailbox rightly asked again. The test now waits for that move, as it does before its other entries.

That does not explain the other case, whose keys came by INFO and whose address had gone home 5 s earlier. It passed five runs with the entry shifted around the move. A phone that stalls for 2 s between keys would fail in that way, and the phones wrote to a shared disk, so their files are now in memory. That guess was near: a stall of 400 ms [is enough](bugs/interop-linphone-holds-keys-back.md).

## Checks that could not fail, after ca0c8924

A model that had written none of them read every change to the judges since fcf2955.

| Check | It allowed | Now |
|---|---|---|
| The lab's drains | Any gap, in five scenarios without the limit and under `expect: survive` | Every drain has 200 ms by default. |
| The lab's cut between sites | A rush of registrations on both sides | If one side is fenced, only that side is excused. |
| The audit | SIP that waited for ARP, and 5 s for any browser's handshake | The first is [a bug](bugs/sip-waits-for-arp.md). A handshake has 2 s with no fault or in a drain. |
| The tests of open bugs | Any failure | Only a line with `BUG: ` and the exit status 1 count. |
| `scripts/slow` | It could not pass, so no failure stood out. | It expects only listed scripts, and named figures of named scenarios, while their bugs are open. |
| The planted panics | 30 s for each wait | They have 5, 2 and 5 s, and passed 18 runs of 18 on two crowded cores. |
| Those, and real phones | Only a lease of 1 s | `scripts/slow` runs them at the shipped lease. |

**The race detector.** The first try failed `scripts/races` for any panic or time-out, and raised its limit to 25 minutes. That was wrong for CI. On two crowded cores eight of the archive's tests were still running after 13 to 20 minutes.
A helper of `TestSyncingTheDatabaseLocksUpNoWriteOrWatcher` also panicked on a closed database, probably because its test had given up for slowness.
So CI fails for a goroutine that has waited three minutes for a lock, and for a panic with no test's frame in its stack. The archive, the members and the ledger's log met neither in a run in which two of them reached the limit of 6 minutes.
A hang on a channel still passes there. `scripts/slow races` fails for any panic or time-out.

`sip/shaken` joined the race list after ten runs of ten, and `sounds/client` after 30. `sounds/keeper` has its tests in `voicemail`, which was on it.

**Two scripts that had got new triggers** were run on a build without their fixes. `calls-carriers-retry-gets-481` shows its bug. `calls-refused-codec-mutes-baresip` shows it in its re-INVITE, but no longer in its transfer.

## A hold in the page's phone

`TestTheWebPagesPhonesTalkThroughATakeover` failed once, while twelve or more other clusters shared its cores: the held party never heard music. It then passed 166 runs, about half of them beside such clusters, and **the cause was not found**.
The test took any text with "on hold" for success, which the page's message for a failed hold has too. So the hold itself may have failed, and the test now tells the two apart.

## A deadlock that was none

On a crowded machine `scripts/races` reached its time limit, and failed for two goroutines that had waited five minutes for etcd's read lock. No goroutine held it. A member takes that lock for good when it abandons a failed root, so that nothing of it touches its successor's database. The script now leaves out waits for that lock, and for the one on commits that queue behind it. A holder of either that is itself stuck on another lock still shows. The deadlock that it was written for was on other locks, and still fails it.

## An hour's recording under the race detector

`TestLateSoundClosesARecordingsGapsAlsoInS3AndBackups` failed once, in a run that shared its machine with several builds and clusters, at a load of 57. All three members took too long over the same request, which suggests that the disk stood still.
That was not confirmed. The test takes 6 s alone, 19 s with 24 busy loops on its four cores, and 24 s beside four writers that fill the disk's cache, and it passed each time. None of the code that it runs for sound had changed.
