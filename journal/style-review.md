# The code beside well-made projects

A model that had written none of the code compared f6188610 with the release fcf2955, and with what etcd's raft, CockroachDB's store liveness and sipgo do well.
Stored states and saves have become much simpler. The largest types, the hardest functions, the harnesses and the documentation have all grown.

| Their habit | fcf2955 | f6188610 | Verdict |
|---|---|---|---|
| raft's core takes events and returns effects | `call`, `lease` and `ledger` | Also a [connection's state machine](connection-as-a-machine.md) | Better. A member's elections still read the real clock, in the most complex function that we have. |
| A type has one job | `owner.Owner` has 93 methods, and `liveness.End` 71 | `Owner` has 118, `call.step` 71, `liveness.Watch` 64 and `relay.Relay` 64 | Worse. `End` was split, but each feature adds methods to `Owner`. Its files are all under 200 lines, which hides that they share one state. |
| States have names | `cluster.Server` has 12 booleans, and `liveness.Bill` 11 | 6 and 0 | Better. `hunt.Branch`, `leg.Outgoing` and `media.Spec` have 8 each. |
| A fix changes a rule | 56 lines set `Save` | 13, of which 7 are in `script.go` | Better. A step notes what changed, and one function decides whether to save. |
| Functions stay simple | 73 of the product's 4,804 have a complexity over 15 | 107 of 7,253 | The share is still 1.5%. The worst are `watchLeader` (43), `compare` (36) and `Probe` (36), the same three as before. |
| raft has one harness | Ten SIP user agents in 63,000 lines of harnesses | The same ten in 80,000 | Worse in size. The lab and the audit must be independent, but `test/repro` alone has five. |
| Words are the field's | errand, shelf, parcel, leash, escort, valve, tenure | Only parcel has all but gone. Five types are called tenure. | Little better in the code. The README, manual and reference use none of the seven, and say heir 5 times. |
| Docs begin with the task | 54,000 words, unsorted | A manual of 19,000, a reference of 39,000 and internals of 26,000 | Easier to enter, and 58% longer. The README went from 1,344 words to 982. |

The top-level parts import each other in no circle, and no Go file but a test exceeds 506 lines. But `internal` has 19 folders, and `records`, `recording`, `sounds` and `voicemail` are hard to tell apart by name.

## How it was counted

Methods, fields of type `bool` and cyclomatic complexity come from Go's syntax trees, without tests and experiments. The product is `cmd` and `internal`, less the lab and the simulation.
Harnesses are the text files of `internal/lab`, `internal/sim`, `audit`, `test` and `bench`, with their tests and without Markdown or test data.
The user agents are the lab's, and each harness that spells out a Via's branch prefix. Words were counted with `wc -w`.

## Five small clean-ups

None changes behaviour, and none has been made.

1. Rename four of the five types called `tenure`, in `health`, `relay`, `address` and the lab's judge, for what they hold. They are unexported, so the compiler checks the change.
2. Rename `lamps.errand`, `marks.Shelf`, `bequeath` and `priority.Valve` to a pending notification, the replicas, `sendReplica` and a throttle.
3. Move the verdict on a leader out of `watchLeader`'s loop, into a function of what has been heard. A table could then test it without a clock.
4. Give `Owner.Place` and `Owner.open` one constructor. Their difference hid [a crash](changed-tests.md#from-64b17d3f-to-f6188610).
5. Replace the four copies of the tests' `eventually` with one in `nettest`, with the longest of their deadlines.

Splitting `Owner` would gain more than any of these, but is not small.
