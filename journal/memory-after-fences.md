# A server that grew with every fence

## Problem

A server that is not a member should stay under 250 MB, and flat through an hour of calls and faults. Half an hour without faults had looked fine: 117 to 140 MB.
With one of six servers frozen or cut off every 90 s (`bench/memory/run`), they went from 150 MB to between 400 and 480 in half an hour. With a fault every 25 s they had 515 to 660 after 16 minutes.

## Finding it

Growth that follows faults and not time points at what a fence leaves behind. I first suspected goroutines of the old incarnation, and then only uneven load, since a server that flaps
waits minutes for work and the others carry it. There were 123 goroutines, and no more than in a new process. But the heap profile of a server that had just been fenced, and had no connection, still held
calls, anchors and thousands of bindings.

An incarnation's timers are the runtime's, and each holds a function that reaches the whole server. When the loop ended they could no longer run, but they stayed until they were due: minutes for a
registration, hours for a call's longest length.

## Options

| Option | |
|---|---|
| Have each part cancel its timers at the end | Every part would need it, and the next one would forget. |
| A heap of our own in the loop, with one runtime timer | Frees everything with the loop, but is more code to do what the runtime does. |
| **The loop keeps the set of its pending timers, and fires them all as it ends** | Chosen. Their functions are dropped like anything else that is posted to an ended loop. |

The set also replaced the flag by which a cancelled timer was kept from running. [Performance](past-runs.md#memory) has the hour with the fix.

## The peak

That hour's peak was 322 MB, while four of the six servers waited for work. Two servers with the whole load, 15,000 phones (30% on connections) and 2,000 calls each, reach the same in a minute, so it is load and no leak.
Their heap profile had 117 MB alive and nothing large in it: 15 for the trace of SIP messages, and 9 each for legs, bindings, read buffers and the directory. The program's own pages were 40.
Much of the rest was the collector's room, which doubles the heap and the stacks whether or not the server makes garbage quickly.

| Room between collections | Peak MB | CPU seconds |
|---|---|---|
| As much as is alive, less the directory | 320, 317 | 105, 79 |
| **No more than the last 2 s allocated, and 48 MB at least** | 276, 275 | 98, 73 |

One run of 70 s each, on 8 cores with 1% of the audio. A fixed smaller share was not tried: it would cost most when a server is busiest. So a server with three times its share is still over 250 MB.
