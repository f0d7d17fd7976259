# What kept a hundred servers from starting

## Problem

`hundred-servers` [never finished starting](idle-cost-and-size.md#a-hundred-servers-on-one-machine) on 32 cores, and used nearly all of them, although 100 idle servers need about 15.
So the cost was in what servers do once they are late. Several rules answer lateness with more work. Each is harmless among twelve servers, and grows with the square of their number or faster.

## Changes

The first six came from reading the code beside the logs of 16 servers on three cores. The counts are from tests on the virtual clock, with and without each change. The unchanged start of 100 servers was never profiled, and the changes were not timed one by one.

| What fed on lateness | Before | Now |
|---|---|---|
| A link that misses a probe gets fifty a second, on a thread that outranks the rest. | 4,623 a second from one server, with 30% lost on 99 links | Twelve links at a time: under 1,200 |
| Every server published each change of its findings, and every node acted on each view. | 1,075 views of 1,075 in a second | At most 79, and a fence at once. In a common stall, findings are published once in half the slack. |
| The search for a culprit counted all bad links again for each server that it named. The way round each silent link was chosen from all servers anew, and the choice of backups hashed each server six times. | | Each is counted once. |
| A handshake between servers was thrown away after 1 s, and there are 9,900. | A peer that needs 1.2 s was never reached. | It has 10 s once the other machine has answered. |
| An address whose backup was slow tried the next at once, and never ran out of others. | Three handshakes at a time | One, after seven failures |
| Renewals are real-time, and went on at full pace. | Every 7.5 ms | Every 16 ms among 100, while stalls are common |
| Standbys were dealt in turn, so one server's coming or going changed nearly all. | 390 of 400 changed where 4 had to. | Rendezvous hashing among more than 24 |
| Every server published that another was starved. | 99 writes | 5 |
| Each server that became steady drew other addresses' backups to itself. | | Working backups are kept until arrivals have paused for 3 s. |
| A finding that the slow store kept from being taken back got a server fenced. | | A server whose writes are slow in a common stall replaces nobody. |

## Runs

Each is one run, on 32 cores.

| Scenario | Build | Result |
|---|---|---|
| `hundred-servers` | The first six changes | **Did not start.** All had their leases within 22 s. After 45 s half the machine was idle. Then it relapsed. Six servers were fenced, and the lab gave up at two minutes. |
| `crowded-machine` | Those and the last | **Every `pass` figure met**; `not_run` for its sampled audio. Up and provisioned in 25 s. None of 22,250 calls lost, no false takeover, and the lost server's calls were silent for 228 ms at worst. Two goals missed: bystanders' gaps of 195 ms, and a set-up p99 of 508 ms. |
| `hundred-servers` | All ten | **Started, in about 50 s, and failed after its fault.** Three servers were fenced in the start and four after the fault. No call lost; 38 phones unreachable and 20 wrong refusals. The lab ran 10 s late. |
| `hundred-servers`, profiled through the fault | All ten | **Started, in about 12 s, and failed after its fault.** 38 false takeovers, 2 saved calls lost, 23 wrong bills (up to 23 s short), silence of 8.3 s, 82 phones unreachable, 39 wrong refusals and 3 wrong re-INVITEs. The lab ran 13 s late. |

`crowded-machine` was not run just before these changes, so the credit may belong to [the rules for common stalls](common-stalls.md).

The relapse began 2 s after two fenced servers became steady again, which is how long a new choice of standbys must stand. The part of the root's log that was kept names a server's entry 44,685 times and a record of standbys 25,005 times,
and a write names its key at least twice. That led to the last four changes.

## What is left

The start is mended, and the scenario is still **missed**. With its 500 calls the cluster takes 70% of the machine. One loss costs every survivor some work, which is little on its own machine and here fills the rest at once.
Wardens are then late, more servers are reported, and each report costs all the others the same again. The profile of 9 s of that, in shares of the whole machine, which overlap:

| Share | What | What to try |
|---|---|---|
| 15% | The relay builds the routes of all 400 addresses again for each loan, lapse and view. Nearly half is the table of the cluster's own ports. | Keep what has not changed. |
| 11% | Every survivor makes several plans for each report, and again whenever it is repeated. Most of that lists the able heirs anew for each address. | Plan once for each view and set of suspects. |
| 15% | The kernel hands out fresh pages, which is dear on this virtual machine. | The two above allocate much. |
| 19% and 16% | Audio with its probes; wardens and grantors | |

Both changes were [built later](routes-and-plans.md). I did not trace why real-time wardens lost their leases, or why the rules for common stalls did not hold the fences back.

## Wrong guesses

- I expected the kernel: 400 ARP broadcasts a second to 105 ports, or a lock that all gates share. In that run's profiles the gates took 3 to 4%, and ARP did not stand out.
- I blamed the lab's polling of the status for the relapse, before counting the keys in the log.
- Sixteen servers on three cores do not start with the first changes either. Leases alone took 40% of those cores, so that run shows the symptoms and cannot test the cure.

## What it costs

- When more than twelve of a server's links fail at once, they are judged twelve at a time: 50 take up to 8 s. That a link is silent, which moves its audio and shows a cut between sites, is known as soon as before.
- Hashing spreads standbys less evenly than a deal, and two addresses of one server may get the same one. The far standby is still dealt, so large clusters in two sites keep that churn.
- For 15 to 30 s after a common stall, a hundred servers have a lease of 150 ms. Up to twenty keep 30 ms.
