# The garbage of a call

A call made about 1,830 allocations of 335 KB on three nodes together, and the collector is the tail of the set-up time.
The target was 300 allocations. **It was missed: a call now makes about 1,540, of 282 KB, and no gain in CPU could be measured.**
No stored byte and no order of events has changed.

## Method

`bench/calls` ran 2,000 calls between phones at 400 a second. Each node sampled one allocation in 4 KB, and gave its heap profile
after a collection before and after the calls. Each sample was charged to its innermost line of our own code.
Nodes and phones shared three cores of a busy AMD virtual machine.

The counts include what an idle cluster allocates in those 5 s, and Raft's batches are small at that rate. That is why they are above the
1,560 that an earlier study found at 1,500 a second. The ledger's rows follow the size of the batches, and differ by a fifth between runs.

| Three runs of each, in turn | d11b1f7a | With these changes alone |
|---|---|---|
| Allocations for a call | 1,829; 1,846; 1,814 | 1,539; 1,549; 1,535 |
| KB for a call | 338; 333; 334 | 281; 283; 283 |
| µs of CPU for a call, at 800 a second for 12 s | 3,057; 2,936; 3,198 | 3,097; 3,106; 3,028 |
| p99 of those runs, in ms | 257; 181; 1,037 | 520; 321; 283 |

The last two rows come from saturated cores, where the runs differ by more than the builds do. In a CPU profile of the old build
all allocating was 11%, so a sixth less of it should give about 2%, and the shorter work below about 2% more. That is an estimate.

## What each change gains

Each row is the difference at its own lines, for one call.

| Change | Allocations | KB |
|---|---|---|
| The HMAC for ids and tags keeps its keyed state, and uses no `fmt` | 75 | 5.1 |
| The ledger hashes a key without copying it | 45 | 1.1 |
| A saved call's three parts are read into one piece of memory | 27 | 0 |
| The trace encodes into a buffer of its own | 27 | 9.7 |
| The ledger keeps the call that it has read, and no copy | 15 | 3.9 |
| An order goes to the heap only if it goes to another server | 22 | 3.2 |
| Values that a rare branch moved to the heap on every path (`NoteSent`, `sendInOrder`, `withdrawCopies`, `ask`, `deliverSIP`) | 30 | 4.4 |
| A leg's `Watch` is written straight into its call's buffer | 15 | 5.0 |
| Small buffers on the stack, and no error for a missing `Session-Expires` | 25 | 0.8 |
| A step's anchors lie in lent memory | 6 | 15.7 |
| `level.Trim` copies only below the highest level | 7 | 1.6 |
| A received message is traced without a copy of its own | 4 | 2.3 |
| Asking whether a mixer has room draws no place for it, which cost a SHA-256 for each address of the cluster | 7 | 0.2 |
| `stepTogether` keeps its room | 0 to 2 | 0 to 7.7, as the loop is behind |
| A leg is 5,296 bytes and not 5,488, which is one size class less | 0 | 1.5 |

Four more changes do not show in those counts.

- The trace reuses its oldest segment unless somebody is reading. New segments were 7 KB a call. The runs ended before the 16 MB were full.
- The ledger's history has no pointers. It had up to 131,072 strings on each member. The time of a collection was not measured.
- Codecs with their usual names are compared and classed by table. `Codecs.Shared` was 2% of the nodes' CPU.
- The last 4,096 answers to "is this number at a premium rate" are kept. A call to a carrier is routed three times before it begins, and
  the library's regular expressions ran each time. `BenchmarkCall` in `internal/call` went from 276, 252 and 285 µs to 245, 218 and 208,
  and from 384 allocations to 312. It routes once and repeats one number, so that is the gain of one repeat. A tenant that allows the prefix never asked.

## What failed

**Reusing the step and its `Env`** saved 21 allocations and 11.7 KB, and ended calls with a panic. A step that dates something by its
own departure leaves closures in the call, which the next step runs (`call/dating.go`), and those point to the old step. A search
for fields of the step's type missed them, since they are in a list of functions. The tests of `internal/call` and `bench/calls` passed.
The simulation failed within seconds, because lent memory is cleared when it comes back. Without that it could have written into another call's record.
The step could be reused whenever it leaves no closure, but one forgotten closure would end calls, for 4% of the bytes.

**Testing `omitzero` by words** and not by bytes made the encoding of two empty legs and two anchors 3 to 10% quicker in four quiet
pairs of runs, and one noisy pair of three was slower. Encoding is 5% of a node's CPU, so it was not kept.

## What was not built

- **Replays as bytes.** A server keeps about 1.7 parsed messages of 2.6 KB for each call, for 5 s. As bytes they would have to be parsed again when their
  owner is lost, on the loop and in the silence: about 4,000 messages at 3,000 calls a second, or 10 to 30 ms (estimate).
- **Small records for resting anchors.** At 6 KB a call for 10 s they are the largest part of the live heap that has pointers. A resting anchor
  keeps its latch and its SRTP window for an Install that may follow, so this needs a design in the relay. It is the next thing to do for the tail.
- **Look-ups at the node's own member.** Only the callee's comes before the admission, whose premises check it. An earlier probe gained 3% for both
  look-ups, and only a server that is a member has such a copy. `ReadNearby` is a round trip for each query, so it is no cheaper than the batched read.
- **Moving a timer only earlier.** Setting the calls' timers was 0.6% of the CPU, and it would change the order of ties in every pinned seed.
- **Working out anchors only on a change.** That was 1.3% of the CPU, and every field that bears on an anchor would have to say that it has changed.

## What is left

| Part | Allocations | KB |
|---|---|---|
| Raft, its connections and its log | 280 | 51 |
| The ledger: each save is read on three members, and once more by the leader that vets it | 234 | 43 |
| Owner, router, edge, holder, standbys and the call store | 215 | 47 |
| SIP: parsing, digest, SDP, dialogs and bindings | 180 | 35 |
| Links, the node's dispatch and the loop's timers | 190 | 24 |
| The call and its legs | 90 | 36 |
| The archive, which decodes each record on three members | 86 | 8 |
| etcd, probes, the gate, the relay, the trace and the rest, much of it idle cost | 265 | 38 |

No line makes more than 55 allocations. A call has 5 saves, 11 parsed messages and about 20 orders, and each passes through closures
from one goroutine to the next. 300 allocations would be 8 for each of those, Raft included. That needs typed queues in place of closures, a
SIP message that is one block, and a ledger that points into its log. It is a rewrite of those three, and removing every allocation would gain
at most the 11% that allocating costs and the 3% of the collector.
