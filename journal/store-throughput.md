# Where the store's time goes

## Problem

The store has to carry 2,000 calls a second, at about 18 operations each, and a takeover's claims are heard as silence.

All figures are from three member processes on one shared 32-core machine that was busy with other work; the load is given with each.

## Steady calls

`BenchmarkCalls` makes four transactions a call, with 2 KB values, through 12 sessions and with no archive. It gave 3,900 calls a second over 10 s (load 84), and 2,700 over 74 s
(load 75 to 164), which includes compaction.

In a profile of members and client together, etcd's apply loop is 33% of the CPU, garbage collection 11%, and our client about 7%. Apply is one goroutine at 0.24 ms a call, so
the ceiling on this machine is about 4,200 calls a second however many cores there are. Only fewer operations a call can raise it.

## A takeover

`BenchmarkTakeover` lists and claims 700 calls. Medians of 15 rounds, in two runs at a load of about 20:

| Claim | One survivor | Eleven |
|---|---|---|
| A condition, two puts, a delete and a 2 KB read for each call, nested | 62, 73 ms | 40, 44 ms |
| The same operations in one flat transaction for each survivor | 57, 58 ms | 38, 39 ms |
| Only a condition and one put | 29, 30 ms | 20, 21 ms |
| Listing, by every survivor | 6 ms | 16 to 19 ms |

We expected nesting to be the cost, and it is about a tenth. A flat batch would also need a second round whenever one claim loses, so it was not kept.
We also suspected the reads, the interval of etcd's database commits (20 and 500 ms against 100) and the garbage collector. None made a difference that stood out from the noise
of a machine at a load of 20 to 280. The cost follows the number of writes, so that is what a takeover has to keep off its silent path.

## Sending twice makes it worse

An urgent request first went to a second member after 15 ms plus 20 µs an operation. That is 21 ms for a survivor's 64 claims, which wait 40 ms behind those of ten others. So most
would be sent twice, through the same apply loop, just when it is the bottleneck. The allowance is now 100 µs an operation. A dead leader does not depend on that timer: members fail
their waiting requests when the leader changes.
