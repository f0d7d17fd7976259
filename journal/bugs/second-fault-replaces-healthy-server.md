# A second bad link replaced the healthy server

**Found by** the lab: `pair-cut`, seed 30754. The release c33e5c9 fails on that seed in the same way.

**How it showed.** s1 and s3 were cut apart, and s3 was set aside. Then s1's port 7405 was blocked, and the cluster replaced s2. Eight saved calls were lost, six had no record when the run ended, and 24 new calls failed.

**Cause.** A server judged only its links to servers that have work. So s1 and s2 each had one bad link, and nothing told them apart. They held as many addresses, and the newer incarnation went. The order in which nodes join is not set by the seed, which is why the scenario often passed.

That choice was also the costly one. s2 could not reach s1's port, so it had made s3 the backup of its connections. Its heir s1 was cut off from s3, got no marks, and reset the connections. Four in five of that scenario's phones then stay away for 30 to 90 s.

**Fix.** Loss on the audio link to a server that is set aside now counts in the hint that breaks a tie. Such a link still replaces nobody by itself. No format changes, and old and new servers reach one verdict from what is published.

**A wrong guess.** The connections seemed to hang without being reset. The phones' traces show otherwise: the heir gave up on the marks after 3 s, and the quick phones registered again within 4 s of that. The slow ones came from 30 s later on.
An heir that is cut off from one backup [now asks another](phones-holder-and-backup-lost.md).

**Test.** `TestTheServerThatTwoFaultsHaveInCommonIsReplaced` in `internal/sim`. Two of its three cases fail without the fix. The scenario then passed four runs of four on that seed. In one, the servers had joined in the order that used to fail.
In another, the port was blocked on the server that the cut had spared, so both had two bad links. The one with the open port went, and no call was lost.

**Cost.** None was measured.
