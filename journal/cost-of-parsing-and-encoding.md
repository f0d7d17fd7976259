# The cost of parsing, encoding and routing a call

## The problem

A call cost 3.6 ms of CPU on three nodes, and the goal is 0.55. A probe had put SIP and SDP at 35 to 40% of that, and the encoders at 10%.
The plan was to replace sipgo's message with offsets into the packet.

**That guess was wrong.** In a profile of three real nodes, with a provider's traffic at 600 calls a second, system calls took 37%, a call's steps 8.3%,
encoding 6.4%, parsing SIP 3.5%, asking whether a call is an emergency 2.1%, parsing SDP 0.9% and digests 0.7%. All of this computation is about a fifth of a call,
so removing the whole of it could not reach the goal. Replacing sipgo's message would have touched some 190 files for at most 4%, and was not tried.

## What each change gains by itself

`BenchmarkCall` in `internal/call` takes one call through every step, with its parsing and its saves. Each row is the old code with only that change.
The builds ran in turn, three times, on one core of a busy machine. The times vary by up to a third, so only the last row is clearly faster. The counts are steady,
and include about 50 allocations with which the benchmark makes its messages.

| | µs a call | KB | Allocations |
|---|---|---|---|
| Before | 341, 340, 319 | 93.6 | 720 |
| CBOR by offset | 342, 346, 238 | 93.4 | 676 |
| Usual SIP headers in one pass, and writers that append | 323, 330, 276 | 87.7 | 470 |
| SDP in one pass, and lists of codecs without copies | 287, 313, 333 | 86.1 | 621 |
| A filter for absent directory keys (this directory is tiny) | 280, 348, 381 | 93.6 | 720 |
| All four | 224, 259, 290 | 79.9 | 328 |

On three nodes and 6 cores (`bench/calls -scenario bench/calls/provider.yaml -servers 3 -rates 1200 -for 8s`), in turn, with every record checked:

| | µs of CPU a call | Set-up p99, ms |
|---|---|---|
| Before | 3,882, 3,582, 3,476 | 196, 182, 111 |
| All four | 3,385, 3,469, 3,577 | 63, 119, 145 |

That is 5% on average, and **within the noise**: the third pair went the other way. An earlier series, whose older build had the SIP change by mistake, gave
3,515, 3,582 and 3,411 against 3,294, 3,006 and 3,800.

Shares of the profile show where the gain is. The second was taken at twice the rate, where system calls take less and everything else counts for more.

| Share of all CPU | Before | After |
|---|---|---|
| `codec.Encode` | 6.4% | 4.9% |
| `sip.Parse` | 3.5% | 2.2% |
| `sdp.Parse` | 0.9% | 0.3% |
| `txn.Accept` | 0.6% | 0.1% |
| A call's steps | 8.3% | 9.0% |
| `call.IsEmergency` | 2.1% | 2.5% |

A fifth change asks about an emergency only after the challenge, unless the queue is overloaded. In one later profile that share was 1.8%.

## The designs

**CBOR.** The library spent its time reflecting on fields that it then left out. Generated encoders would have to be made again with each new field, and a stale one would lose that field silently.
So each type's offsets are worked out once, at run time, and rare shapes such as maps go to the library. The reader takes only what the writer writes, and gives
anything else to the library, so that errors are the same. The price is `unsafe` in one package. `test/fields` compares the two on generated, cut and damaged values, and fuzzes the reader.
The first version left arrays and floats to the library, which sent the whole of a record's leg there because of one float.

**SIP.** sipgo's types stay. Headers in the usual spelling are read straight into one block, and any other spelling takes the old way, so nothing is accepted or refused that was not before.
The values share one copy of the head, so that keeping one keeps all. That would cost each registration several hundred bytes, so a REGISTER, a SUBSCRIBE and any head over 2 KB get a copy for each line.

**SDP.** The old parser sorted the lines, joined them into a new description and had pion parse that. Before it was deleted, it agreed with the new one on 300,000 mutated descriptions and 600,000 fuzzed ones.
One difference is meant, and was left out of the comparison: pion read `c=IN IP4 192.0.2.1 a=sendonly` as two lines, and it is now malformed.

**The directory.** An outside number makes some thirty look-ups that find nothing. A Bloom filter of two bytes a key saves the search within a chunk. The guess that this would remove most of routing's cost was wrong:
`Table.Get` went from 1.1% to 0.9%, and the search for the chunk is now two thirds of it.

## The roofline, and what is left

A probe that checks less parses a call's messages in 3 µs, and does a whole durable call in 135 to 165 µs. Copying the few kilobytes of a call's saves should take under 1 µs.
We still spend about 70 µs on parsing, 150 on encoding and 270 on steps in a real cluster, where the steps take about twice as long as in the benchmark. The likely reason is cold caches, since a call's steps are milliseconds apart. No counters were read to confirm it.

The profile is now flat: no function takes over 4% of the benchmark by itself. Allocating takes 29%, and the bytes have hardly fallen. Of the 80 KB, 12 are the anchors that each step works out again, 9 the two legs,
7 the steps themselves and 3 the stored form of `liveness.Watch`. The next gains need smaller legs and `media.Spec`s, with what few calls use behind pointers, and a step that settles only what its event touched.
