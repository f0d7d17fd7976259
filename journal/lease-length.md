# The length of the lease, fixed or lengthening

The lease is now [30 ms, in processes of its own](short-lease.md). This is why it was 160 before that.

## Problem

The lease is most of the silence after a loss, so it should be short. A short one lapses on a busy machine, which mutes a healthy server, and may get it
fenced. The danger is a cascade: a takeover loads a survivor, whose lease lapses in turn.

## Method

`experiments/leaselength` runs five processes with real holders and grantors for every setting at once, so all settings feel the same stalls. Nobody fails,
so every report is false. Each column is one run of 60 s on four cores of a 32-core virtual machine that other work was using heavily too, so compare
within a column. "Busy" is one computing goroutine in each process, at work two thirds of the time; "overloaded" is eight. The renewal rate was ten a lease throughout, and was not varied.

Lapses / false reports, summed over the five servers:

| Lease | Busy, nice -15 | Busy, unprivileged | Overloaded, nice -15 | Overloaded, unprivileged |
|---|---|---|---|---|
| 30 ms fixed | 15 / 9 | 624 / 79 | 5,342 / 2 | 2,992 / 0 |
| 30 ms lengthening | 3 / 0 | 12 / 3 | 316 / 0 | 1,078 / 0 |
| 60 ms fixed | 1 / 1 | 79 / 16 | 2,590 / 15 | 3,220 / 1 |
| 60 ms lengthening | 1 / 0 | 12 / 1 | 22 / 0 | 93 / 0 |
| 160 ms fixed | 0 / 0 | 3 / 1 | 94 / 9 | 474 / 11 |
| **160 ms lengthening** | 0 / 0 | 0 / 0 | 4 / 0 | 6 / 0 |
| 400 ms fixed | 0 / 0 | 0 / 0 | 1 / 0 | 11 / 2 |
| 400 ms lengthening, and 3 s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

## Choice

160 ms, lengthening. It is the shortest here with no false report in any column, and it leaves room under a 250 ms target. Lengthening matters more than
length: under overload, 60 ms lengthening lapsed less than 160 ms fixed. Its price is that a server which dies within 5 s of a slow renewal is replaced up to four times later.

The shortest leases have few false reports under overload for a bad reason: the grantors stall too, and so rightly distrust their own hearing.

## Tried and left out

A renewal thread that returns from `ppoll` must queue for one of Go's processors. I tried keeping the processor through a raw system call, with one more added
to `GOMAXPROCS` for each such thread, in four runs beside those above. Fixed leases lapsed much less under overload (160 ms: 2 and 6 times, against 94 and 474). But with
lengthening, which is what ships, lapses at 160 ms were the same (4 and 4) and false reports appeared (4 and 3, against none); at 60 ms there were 4 to 6 in each run, against 0 or 1.
My reading is that steady small delays keep the lease long and the grantors wary, while rare ones find neither. One run each on a noisy machine does not settle it, so the plainer code stayed.

## What the renewals cost

An idle node that is both server and member used 42 to 55% of a core on an 8-core virtual machine, with 10,000 context switches a second. The renewals' own code was under a fifth of that. Whenever a thread waits in a
system call for over 10 ms, Go's monitor takes its processor, and then wakes some sixty times before it slows down again.

Two ways of waiting were each run beside the old one, for 40 s on four cores each. Lapses / false reports at a fixed 160 ms, old then new:

| Way to wait | Idle, share of a core | Overloaded from within | 48 spinning processes on the 8 cores |
|---|---|---|---|
| Keep the processor, on no locked thread, as the audio does | 28 to 35% | 95 / 2, then 31 / 12 | not measured |
| **Hand the processor back before the wait** (chosen) | 28 to 38% | 60 / 1, then 36 / 2 | 34 / 13, then 5 / 2 |

The second needs two of the runtime's unexported functions, which it keeps for such programs. With the gate's thread waiting in the same way, an idle node uses 25 to 30%.
Leaving that thread unlocked gave 21 to 29%, but then the kernel's deadline moves at ordinary priority.

## The default, reconsidered

With the takeover's own work down to about 20 ms, 160 ms gives a worst silence near 225, and 140 would give 20 ms more room. It stayed: a lapse is a gap in every call of a healthy server, and under starvation even 160 ms lapses.

Seven servers with 500 calls on one 8-core machine, with 1% loss between them for 30 minutes, had no lapse and no fence at 160 ms, and a lease lengthened five times.

For the tuned setting, 60 ms missed 120 even with sampled audio (124). 40 ms was no better than 50 for the lost server's calls, and had more false takeovers before the [warden's excuses](warden.md#excuses).
50 ms gave 103, 104 and 107 with sampled audio. With all the audio of 8,000 calls on the one machine it gave 133, and 235 and worse when that machine's host was crowded.

Twelve idle nodes at 50 ms take 3.8 cores: 0.7 in the holders, 0.6 in the grantors, 0.5 in the gates and 1.0 in Go's scheduler. Five renewals a lease would halve that, but a renewal 10 ms late would then lengthen the lease where now it takes 15,
and a lengthened lease is what spoils the tuned figure: on 24 full cores victims were reported after 74 ms, and once after 201. The rate stayed.
