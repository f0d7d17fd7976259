# All scripts after the speed work

**Problem.** About 90 commits since 5cdc119e had changed the call loop, the gate, the standbys, drains and ARP. Each had been tried only with the scripts near it.

**How.** Each of the 738 scripts of test/repro was started once, on the four least busy of 9 to 19 cores, while other tests used the rest of the machine. That took 36 minutes.
About 100 ran on c4709801, 420 on e1aefca3 and 220 on 41cde636. Most that failed were then run on 5cdc119e and on the new build at the same time.

| First run | Scripts |
|---|---|
| ok | 717 |
| an open bug, as expected | 2 |
| BUG | 10 |
| trouble | 9 |

Sixty-two scripts about networks, SRTP, drains, hooks and bills were also run on 41cde636, and all said ok. No script was changed, and none needed a shorter `flap_window`.

**No regression was shown.** One old fault was traced and fixed, and one socket got its DSCP.

## A large call kept the loop

`stress-ring-group-takes-all-audio-ports` ended a server's process: its watchdog found the call loop in one function for 3 s. A call that rings 240 devices gathers hundreds of events during a save, and took all their steps in a row unless the loop happened to be behind.
A call now takes at most 32 steps before the loop serves the others. `TestACallWithManyEventsLetsTheLoopServeOthers` failed without that.

The first pair looked like a regression, since only the new build failed. That was a wrong guess, as these runs show. In the crowded ones, one of each build shared three cores.

| Build | Processes ended, with room | Crowded |
|---|---|---|
| 5cdc119e | 0 of 3 | 4 of 4 |
| 41cde636 | 1 of 3 | 3 of 4 |
| With the fix | 0 of 3 | 0 of 4 |

Each step still compares all of a call's anchors with each other, so such a call stays dear.

## The others that were not ok

Twelve failed in the first six minutes, when up to two scripts ran for each core beside two builds, and meters were up to 5 s late. Each then said ok on both builds with more room.
That does not show that both builds are equal on crowded cores, and none of the twelve was traced.

| Script | First run |
|---|---|
| `sites-arp-address-crosses-subnets`, `sites-link-cut-silences-calls`, `net-second-interface-steals-audio`, `fence-busy-cut-off` | The cluster or its calls did not come up. |
| `sites-parted-site-ignores-lost-uplink` | `status` failed after the first cut. |
| `net-firewall-deafens-returning-connection` | The address did not come home in time. |
| `sites-far-backups-dropped` | It lost 1 call of 31, as [in earlier crowded runs](scripts-at-level-4.md). |
| `fence-standby-answers-no-arp`, `fence-audio-ports-blocked`, `fence-silent-office-replaces-nobody`, `fence-async-hook-bounces-address` | The silences were 989, 6,190, 273 and 4,901 ms, against limits of 500, 5,000, 200 and 3,500 ms. |
| `fence-stop-beside-aside` | Ends got 391 re-INVITEs, and the meter was 5.2 s late. |

| Script | What was seen |
|---|---|
| `calls-digit-twice-after-reset` | It had trouble in 3 of 3 runs, and in 1 of 2 on 5cdc119e. It waits 10 s for a response that comes after a reset at 10 s. |
| `phones-public-via-loses-nat-mapping` | The script's 2,500 threads kept it busy, and it was stopped after 10 minutes. It then said ok in a minute on both builds. |
| `gray-starved-cluster-loses-calls`, `strangers-fill-the-routers-table` | The lab ran 1.7 and 5.4 s late on four shared cores, so neither run counts. The second wants ten cores, and lost 4 saved calls. On 13 cores, and with the fix above, it said ok. The first was not run again. |
| `net-arp-stays-under-a-switchs-limit` | One first announcement left after 33 ms, against a limit of 20 ms. A second run had 17 ms. Both stayed under the limit on packets. |
| `net-packets-carry-their-dscp` | Two of 31,041 packets on the leases' port had no mark, and none in a second run. They were probably the warden's excuses, whose socket set none. It now does, and `TestExcusesHaveTheDSCPOfLeases` failed before. |
| `store-four-of-five-serve-behind-force`, `members-disk-shows-records-and-sound` | These are the two open bugs. |

**What to do differently.** Start a script only while its cores are under 85% busy. That gave about one script for each core, and hardly a false alarm. Two for each core finished no sooner, and one in five of them failed.
