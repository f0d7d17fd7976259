# When all servers are slow together

## Problem

On a host that withheld its cores, [healthy servers were fenced and saved calls lost](bugs/drain-on-crowded-cores.md). It could not be had at will until the
endpoints got a core of their own and the nodes were starved in bursts: `test/repro/gray-common-stalls-fence-healthy-servers`.

No burst is longer than 4.5 s, and no listener hangs up before 6, so waiting would have lost nothing. The takeovers made the silences of 10 to 14 s.
A claim took 4 to 6 s, its heir was fenced in turn, and each server that rejoined cost more of the cores. Five rules each replaced a healthy server:

| Rule | Why it misfired |
|---|---|
| A warden stops renewing 640 ms after the audio thread's last turn | Wardens and grantors are real-time, so they saw a calm cluster with one dead server. The lease did not even lengthen. |
| A grantor that stood still waits 160 ms | Machines that stood for 3 s do not wake within 160 ms of each other. |
| A lone server whose writes hang is replaced | Each of several was alone for a moment. |
| A starved server is replaced, unless over a third are | The others had been late for one span less, or had recovered first. |
| A server whose ends are silent is replaced, or gives up its address | It had not yet read the answers. |

Each had its own guess at whether a cause was common, made by a starved process and passed through a starved store.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Longer grants | A server that is cut off would act for longer. A lapse costs a stalled server little; it is the report that has to wait. |
| At most one fence in so many seconds | A rack, a site and a second fault need several. |
| Each warden asks the kernel whether its server waits for a core | It cannot tell whether an heir would do better. |
| **Wardens measure, renewals carry it, and grantors answer with what is common** | Chosen. Every step runs in a real-time process, so it works within the first stall. |

Stalls of machines and of processes are kept apart. While only processes starve, a lost machine is still reported after one lease.

## Figures

Six servers and 100 calls on two cores. Each cell is one run: false takeovers, lost calls, and the worst silence in seconds.

| | fcf2955 | With the rule |
|---|---|---|
| Starved, seed 1 | 11, 2, 9.7 | 0, 0, 4.8 |
| Starved in a drain, seed 2 | 9, 2, 6.5 | 0, 0, 6.4 |
| The same, seed 3 | | 0, 0, 3.7 |
| Stopped, seed 1 | | 0, 0, 5.3 |

With eight servers on the two cores and longer bursts, 68e2c92 had 18 false takeovers and lost 70 calls.

The lab does not know of these faults, so it counts some bills as wrong and some 503s as needless. The seven bills that I read were all within their `doubt_ms`.

## What failed

- At first a common stall of machines only put off the report. The stopped run then had two false takeovers by the rule for starved servers, one in the instant of waking. Such a stall now gives slack too, and that rule's wait begins anew after one.
- A wait that begins anew whenever the grantor is late never ends on a crowded machine. It is counted in the time for which the grantor has been a witness.

## What is left

- A machine that stops well before the others, with no stall in the last 15 s to warn of it, is taken for lost. Nothing can tell the two apart.
- The audio thread outranks ordinary ones, yet stands nearly as long as they do. My reading is that Go's scheduler hands it to an ordinary thread, or has it wait for one. So starvation that outlasts a listener's patience still ends the call.
- An address expires from its interface after 3 s of a stall, and is put back at its end.
- The factors of two and eight were chosen once, and not varied.

## A grantor that has restarted

A grantor took every server that it had never heard for one that is starting, and gave it 2 s, the wait and the slack in a row. In harsh seed 61110354 a member restarted, a server was lost and all machines stood still for 2 s.
That server's calls were still silent 5 s after the stall. A server that the view shows as steady has started, so it now gets only the longer of the 2 s and the wait.
