# Two hundred faults in a row

`stayline lab run scenarios/random-faults.yaml --random-faults 200` takes 15 minutes on a virtual machine of 8 cores. A call that lasts through it changes owner up to 60 times.
It passed in none of its first nine runs. The scenario, its limits and its seeds were the same in all the runs from 851767c on. None of those on a machine of its own had a second owner, a stale action, or a missing or double record.

## Every run

| Commit | Seed | Verdict | Why |
|---|---|---|---|
| b16e994 | 1 | fail | One TLS phone did not ring. |
| b16e994 | 2 | void | The lab was 500 ms late. 33 phones did not ring. A call whose caller never sent an ACK outlived 53 takeovers and was billed for 635 s. |
| b16e994 | 3 | fail | The store never came back after fault 109. |
| 851767c | 1 | fail | A node crashed: etcd's status handler read a database that a snapshot was replacing. One needless re-INVITE. |
| 851767c | 2 | fail | 11 phones did not ring; one needless re-INVITE. |
| 851767c | 3 | fail | 4 phones did not ring. |
| caa1157 | 1 | fail | 2 phones did not ring; one needless re-INVITE. |
| caa1157 | 2 | fail | 215 phones did not ring; one wrong refusal. |
| caa1157 | 3 | fail | 42 calls lost in 7.7 s of silence; 4 missing and 3 needless re-INVITEs; 1 phone did not ring. |
| 05c209a | 1, 3 | stopped; void | On a shared machine with a load of 200, the second with only 60 faults. The lab was 5 s late; 193 calls were lost, 3 ends stuck and 6 records missing. |
| c2fb40a | 1 | fail | 5 TCP or TLS phones did not ring; one needless re-INVITE; one fence without a fault. |
| da9d186 | 2 | fail | 2 needless re-INVITEs; a 503 as an address went home and cut its connections. |
| 1503407 | 3 | fail | 7 calls lost in 6.3 s without a majority; 8 needless re-INVITEs after it; one fence without a fault. |
| fcbd858 | 1 | pass | Worst silence 3.5 s. |
| adc092d | 2, 3, 4 | pass | 2.6, 2.0 and 1.8 s. |
| ce69a64, with the change to saves below | 5 | pass | 2.0 s. |
| 610336a | 6, 7 | pass | 2.9 and 2.8 s. |
| 610336a | 3 | fail | 5.3 s of silence without a majority. |
| 4c98662 | 3, 8, 9 | pass | 1.7, 2.0 and 2.0 s. |
| 3995da0 | 10 | pass | 1.7 s. |
| 9ea7c83 | 1, 2, 3 | pass | 3.0, 2.0 and 3.0 s. |
| 9ea7c83 | 11 | fail | One dialog error: a phone heard 26 packets of the party that it held. See [below](#a-hold-that-leaked). |
| 544d834 | 11 | pass | 2.1 s. |
| aa09e6f | 12 | pass | 1.7 s. |
| 506c656 | 11, 4721 | pass | 2.0 and 2.9 s. Bills were up to 2.1 and 2.3 s off. |
| 3b3ab1a | 11 | pass | 2.5 s. One bill was 4.6 s short, which is the time since two machines were lost; it was not traced. |

The worst silence of a passing run is seldom much under 2 s, because some faults cut a server off from its phones for 2 s while its lease holds.

## What the failures were

Tracing one used to take a kept run and a script. The report now has a timeline for each, and most of the causes below were read straight from it.

| Symptom | Cause | Change |
|---|---|---|
| TCP and TLS phones did not ring | After two faults a few seconds apart, the heir's reset did not reach the phone's newest connection. | [Resets](dead-connections.md) no longer need the connection's numbers, and connections move with a planned move. |
| Needless re-INVITEs to phones with two flows | The judge's mistake. | See [its evidence](lab-evidence.md#what-went-wrong). |
| A healthy server fenced as a stall of the store ended | Its request to be replaced was acted on once writes passed again. | A fence that is asked for in a stall no longer commits after it. |
| The store never came back | A learner went on naming a leader that had stepped down, and the restarted members waited for it. My first test passed without the fix, because it killed the leader; the leader has to survive. | They no longer wait for it. |
| Seconds without a majority, late in a run | Below. | |

## A store that was never compacted

Seed 3 passed once and failed on a later commit, where four members were struck within 8 s. It looked like bad luck with faults that the promise does not cover.
But the time from a member's start to its vote, listed for a whole run, grew with the run's age:

| The restart nearest to | 100 s | 400 s | 680 s |
|---|---|---|---|
| With its disk, before | 1.2 s | 1.6 s | 4.4 s |
| With an empty or old disk, before | 0.8 s | 2.1 s | 11.6 s |
| With its disk, after | 1.2 s | 1.1 s | 1.0 s |
| With an empty or old disk, after | 1.0 s | 1.3 s | 1.4 s |

Only a leader that had itself run for five minutes compacted the store, since it kept the revisions to compact to in memory. Under these faults no member ran that long. The checkpoint is now in the store, and history is shorter.
An emptied member still needs over 1 s of the 2 s between faults, so a seed that strikes two more members just then can cost the majority for a few seconds.
After such an outage a phone whose address was inherited just before it gets a re-INVITE that the judge calls needless: the old owner could not save that it had told the phone.

## A hold that leaked

In seed 11 a phone put its call on hold while the owner was losing 20% of its packets to the cluster, and heard 26 packets of the held party. [The 200 now waits for the anchor](telling-after-muting.md).

Bills are up to 3.5 s off in these runs. In one, a call whose TLS caller never got its 200 was billed for 1.5 s.

## The last server

`last-server` loses 11 of 12 servers at once, with 8,000 calls and all their audio on 32 cores. Its audio was always back within 1 s. What failed was signalling.

| Commit | Verdict | Claims done | Ends without their re-INVITE | What changed before it |
|---|---|---|---|---|
| c02281e | fail | 9.3 s | 86, and 277 stuck | |
| 1503407 | fail | 3.2 s | 49 | 23,400 connections wanted 12,000 places, and idle phones had taken them. Now an idle phone gives way to one that a call waits for. Claims keep their pace on a busy loop. |
| between 0fadf9b and fcbd858 | fail | 3.2 s | 25 | This run was profiled. |
| with a cached home address and a raised loop | fail | 2.6 s | 2 | The loop had been 2 s behind for 10 s. It had a core two thirds of the time, and spent a sixth of that scanning 48 addresses at each step. |
| with saves put off, as in 0ee4e1f | pass | 2.6 s | 0 | Saves that nothing waits for were a quarter of its work. They now wait, up to 5 s, while the loop is behind. |
| 2adb302 | pass | 2.6 s | 0 | Worst silence 623 ms. |

A phone on TCP or TLS needs three turns of the loop's queue before its re-INVITE can leave, so those come last, and the margin against the judge's 5 s is small.
The survivor refuses three new calls in four with 503, being past `max_calls`. I left that default at 4,000: signalling is one loop, so more cores would not raise what a server can repair in time.

## Odd scenarios

I wrote 23 small scenarios that combine the fields and faults in ways that the shipped ones do not, and ran them on 2 or 4 cores. Four found faults in the product, and pass now.

| Scenario | Fault |
|---|---|
| A majority of disks at 150 ms, then a crash | The leader resigned for no faster member, and elections timed out for 3 s. A healthy server was fenced as that ended. |
| Two sites 80 ms apart | The cluster never started: a founder's greeting had 200 ms for three round trips. |
| Three sites 150 ms apart | Listing registrations made one read for each address, and timed out. The scenario also needed a warm-up of 25 s, not 8, to reach its load. |
| Fixed addresses, a frozen server that rejoins | Its addresses came home 6 s apart, each waiting for INVITEs that could not be answered. Six calls were lost. |

Four more failed on [the lab's own mistakes](lab-evidence.md#what-went-wrong), one of them by watching the link of a machine that was off.
