# A cluster whose machines are all starved can lose calls

This bug is open. When all servers are slow together, the answer should be longer leases and 503s, and never a lost call.

With the phones on cores of their own, [six causes were found and mended](../starved-clusters.md). Four servers with 600 calls now lose none with 0.8 times the processor time that those calls need, and 0 to 6 with 0.6 or 0.7 times.
That is `test/repro/gray-starved-cluster-loses-calls`. The bug stays open until `hundred-servers` keeps its limits too. The runs below are from before those changes.

| Run | The lab's own lateness | Saved calls lost | Wrong bills |
|---|---|---|---|
| `hundred-servers` on 32 cores | 10 s | 0 | 0 |
| The same under a profiler | 13 s | 2 | 23 |
| `sites-quarter`, seed 619407, whose host took the cores away for 843 s in all | 11 s | 191 | 92 |
| `harborline-browsers`, seed 279960 | 4 s | 0 | 1, which was 1.5 s short |
| `crowded-machine`, with sampled audio | | 0 of 22,250 | 0 |

The simulated phones shared those cores, and hang up after 6 to 15 s of silence. So the runs cannot say how much was the cluster's fault. The lost calls were not traced.
The two runs of `hundred-servers` also had 4 and 38 false takeovers, and [what saturates that machine](../hundred-servers.md#what-is-left) is known.

    test/open/scenario hundred-servers

## Starved phones alone

On seven servers with 250 calls, only the process of the simulated phones was stopped, for 50 to 800 ms at a time with 12 ms in between, for 45 s. Three runs had 4, 5 and 4 false takeovers, and lost no saved call.
A server found its ends silent in one stop, and another fenced it on the first late answer that it got itself.

A server whose own answers come late now waits up to 1.5 s before it replaces another, which a real cut at such a time costs too. Two runs then had 0 and 1 false takeovers. The test is `TestAServerWhoseEndsAnswerLateIsSlowToReplaceAnother`.
The lab called those runs void, since its phones ran up to 40 s late, so their 16 to 32 wrong bills say little. The runs in the table were not repeated, and seven servers on one busy core did not start at all.

## Servers and phones starved together

Four servers with 120 calls shared two cores with their phones and with busy loops for 52 s. One server was drained and stopped meanwhile, and another was lost.

| Loops | The lab's own lateness | Saved calls lost | Why |
|---|---|---|---|
| 40 | 3.8 s | 0 | New calls got 503. |
| 120 | 17 s | 99 | Both servers were members, of three, so the store had no majority. That run says nothing. |
| 120, with separate members | 15 s | 50 | No healthy server was fenced. The losses that the judge printed were ends that hung up for silence, one on a server that no fault touched. The store took 7 to 8 s over each fence. Five bills were wrong, five records missing and six calls stuck. |

## With ends that wait out any silence

The last of those was run twice more, on one seed. With the usual patience it lost 30 calls. With `patience_s: [200, 210]` it lost 3 of 190. So most losses are ends that hang up for silence.
Not all of that silence is the lab's own: in the run with 30 losses, two fences came about 9 s after their faults, and in the other the one that the judge timed took 2.3 s.

The cluster hung up none of the three first, but it failed each of them. All were on a server that was stopped before its drain had ended, and the judge counted its fence as false.

- Two phones on TLS answered a re-INVITE 4.5 s before that stop, got no ACK, and hung up 32 s later. Their addresses' connections were adopted, but no request of an heir reached them, and they reconnected only 30 to 40 s later. Why those connections carried nothing was not found.
- One phone's session timer ran out 22 s after that stop. The heir's re-INVITE had reached only the other end by then.

## Traced, and partly fixed

Two scenarios on two cores repeat it. Both have `patience_s: [200, 210]`.

- *Two faults* is `sites-cut-and-drain` in one site, with three members, 800 phones and session timers at 30% of ends. It has the drain and the loss from above, and 120 busy loops for 52 s.
- *No fault* is `harborline-browsers` with four servers, three members, 6,000 phones, 1,200 calls and no faults. It has 12 busy loops for 90 s.

They showed five faults of ours, each of which now has a fix and a test: [a standby that did nothing but extend its loans](starved-standby-does-nothing-else.md), [three ways in which slow saves outlasted an end's timers](slow-saves-outlast-an-ends-timers.md),
and [a claim that could reset a connection during its adoption](crash-resets-phone-out-of-reach.md).

| Saved calls lost | a8319ee8 | With the fixes |
|---|---|---|
| Two faults, seeds 5, 6 and 7, of about 210 calls | 8, 4, 3 | 5, 0, 2 |
| No fault, of about 2,070 calls | 16 | 19 |

Each pair ran at the same time. Runs vary more than the builds do, so these figures prove no gain. At other times a8319ee8 lost 10 and 41 with two faults, and 16 and 2 with none.
Builds with some of the fixes lost 0, 3, 13 and 42 with two faults, and 3 and 7 with none. The runs with 41 and 42 shared their cores with other runs.

### What is left

In every loss that was read, an end's own timer ran out. Saves took up to 11 s, and a takeover needs several writes in a row.

- A session of 90 s leaves 15 s between its refresh and its expiry, and a call was without an owner for longer. An earlier refresh was not tried, since RFC 4028 recommends half the interval.
- The lab's phones give a connection up when a request or a keep-alive has had no answer for 10 s, and most then stay away for 30 to 90 s. A starved heir took up to 13 s from the fault until it could answer. That probably explains the adopted connections that carried nothing.
- An end's own re-INVITE can still wait for over 32 s, behind a late loop and two or three saves.

With two faults, up to three calls were also still up when a run with the fixes ended, and one had no record yet. In those that were read, a phone on TLS had hung up and its BYE had not reached the call.
With no fault, some browsers never finished their handshakes, and stayed silent for the whole call. That was not traced.
One starved heir is enough. In [the last run of `sites-fixed`](../where-the-time-goes.md#the-last-table) a server whose host took half of its cores fell minutes behind, kept its lease and was not replaced. No test shows that case by itself.
