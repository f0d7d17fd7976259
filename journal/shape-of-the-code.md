# The shape of the code at level 1

**Question.** Five piles of special cases were each to be replaced by one rule, which should leave less code than it found. Did they, and is the code closer to the projects that it takes as examples?
Those are etcd's raft, CockroachDB's `storeliveness` and sipgo.

**Method.** Both sides were counted alike, at fcf2955 and at b8f9714f. The product is the Go under `internal` and `cmd`, without tests, their fixtures, the lab and the simulation.
Lines include comments. Methods and booleans were counted with `go/ast`, and complexity with `gocyclo`.

## Beside the examples

| | They | fcf2955 | Level 1 |
|---|---|---|---|
| A core without I/O | raft's `RawNode` takes events and gives effects. | `call`, `lease` and `ledger` | Also a connection, a member's start and the outgoing SRTP stream. Each has tests of its own, and the simulation runs none of the three. |
| A type has one job | `storeliveness` has a requester's state and a supporter's, each with a few rules. | `owner.Owner` has 93 methods, and `liveness.End` 71. | `Owner` has 104. `End` became `Watch` with 62 and `Evidence` with 42. |
| States have names | raft's `Progress` has three, and sipgo has a function for each. | `cluster.Server` has 12 booleans, `liveness.Bill` 11 and a connection's `stream` 9. | They have 5, 0 and 1. Many only moved: the types of package `connection` have 16, and those of `liveness` 52, where they had 47. |
| A fix changes a rule | raft's test data grows, and its core hardly does. | 80,936 lines, and 72 functions of complexity over 15. `Save` is set by hand on 52 lines. | 87,790 lines, 73 such functions, and 45 such lines |
| One way to test | raft has one harness and many small data files. | 58,000 lines in the lab, the simulation, the audit and `test` | 62,400. No SIP user agent was added or removed. |
| Words | Those of the papers and RFCs | "Parcel" is in 14 files, "shelf" in 6 and "tenure" in 30. | They are in 1, 9 and 31. Errand, leash, escort and valve are as they were. "Standing" now means one thing for a server and another for a connection. |
| Docs | They begin with the task and the usual case. | 55,100 words. 26 known issues are 46% of the README. | 58,500 words. 7 known issues are 20% of it. Sizing still begins at line 337 of its page. |

## The rules

None left less code than it found. The figures are net lines of the product.

| Rule | Lines | Counted in | What it gave |
|---|---|---|---|
| [A bill is a function of evidence](bills-from-evidence.md) | +688 | `liveness` | `doubt_ms`, pulses, and bills that do not depend on order. 143 lines keep the old stored form. |
| A server has one standing | +355 | b229f1f5 | One function decides it. The same commit replaces a parted group. The files that read a server's fitness went from 25 to 34. |
| [A disk names its history](store-histories.md) | +401 | 86c8e508 and 7e02d601 | A start is tested by a table, and a merge outlasts a restart. |
| [A connection is a machine](connection-as-a-machine.md) | +144 | f42c546c and dfef9045 | A connection moves in one way, where it had two. |
| [An end gets one SRTP stream](one-stream.md) | +70 | 11eb1261 | An heir sends at once. The lanes stayed. |

**What this shows.** The wrong guess was that a rule would pay for itself. Each came with new behaviour, and had to go on reading what the last release stored, so these figures cannot say what the rule alone saved.
The two that came closest are the two that deleted a whole mechanism. Together the five are a quarter of the growth. The rest is features and other fixes.

**Repeats.** A search for runs of six like lines found 89 pairs with a new side. Of the 70 longest, those in the product are imports, lists of constants, tagged fields and one interface. None is repeated logic.

**Next.** `Owner` is the type to split, and the simulation should run the three new cores.
