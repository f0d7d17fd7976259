# The length of the lease, fixed or lengthening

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
