# A bill as a pure function of evidence, and its doubt

## Problem

[The rule](billed-length.md) was right, but its code kept conclusions and not facts. `Touch`, `LostAt`, `Presumed`, `Missing`, `Flowing` and `FlowedUntil` were each changed by several
events, so a bill depended on the order in which a call heard of things, and every rare order needed a case. Six bugs were open. For three of them no rule can be right, and the record did not say so.

## Design

- `Evidence` keeps facts. Each time moves one way, each finding stays, and the lapses of an address and the copies of a BYE are sets. The six conclusions are now functions of it.
- `Evidence.Bill` gives the earliest, the billed and the latest time of the start and of the end. The doubt is the larger distance from the billed length to a bound, and 0.5 s for the dating of faults. Up to 1 s it counts as none.
- `Watch` decides what a message shows, when to probe, and when to stop asking. That does depend on order, since a 200 to OPTIONS means more from an end that is in touch. What needs saving follows from comparing the conclusions before and after a step.

| Option for the stored form | |
|---|---|
| Store the lists, and the old fields beside them until the level is raised | Rejected on paper. It needs two readers and two writers, and a larger save. |
| **Keep the old form for good, and convert at `MarshalCBOR`** | Chosen. An heir needs only the open run of each list, which is what the old fields held. A property test holds the heir's bill to the owner's. Only the bounds of closed bills and a callee's delay are new. |

| Option for knowing that an anchor was a witness | |
|---|---|
| Take any stop well inside an outage for a hang-up | Rejected on paper. A machine that freezes in the middle of an outage gives the same. |
| **The holder says for how long it has listened** | Chosen. It knows its own pauses, its cuts and when each address came. |

| Option for a BYE in a stalled connection | |
|---|---|
| Give every silent end's BYE on a connection a doubt back to its last probe | Rejected on paper. Ordinary held calls would have up to 30 s of doubt. |
| Probe every silent end each second | Rejected on paper. Ends that suppress silence would draw thousands of requests a second at 30,000 calls. |
| **Probe only phones on connections that hold or have long been silent, while they reply** | Chosen. It costs 1.4 requests a second for each, and no write. A carrier gets none, since it may hold thousands of calls. |

In the lab, 1,000 calls on TLS were held again as soon as each hold ended, for 30 s, on three servers that shared three busy cores with the ends. The servers took 86.1 and 87.7 s of CPU in all without pulses,
and 93.1 and 90.4 s with them, in alternate runs. That is 0.1 to 0.2 of a core for 1,000 held calls, and includes the marks of their connections, which were not counted apart.

| Option for PostgreSQL | |
|---|---|
| Alter the table on connecting | Rejected on paper. The user may have no right but to insert, and the lock would stop the operator's queries. |
| **A generated column in new tables** | Chosen. One insert fits every table. |

## The bugs

| Bug | Cause | Fix |
|---|---|---|
| Drain seed 83103003, 2.1 s short | An ended call stays in the store until its last request cannot be on its way. Its record waited with it, over a blocked link, and the owner was replaced. | The record is then saved first. |
| A BYE as the store returns, 8 s short | One gap of exactly 0.5 s was the only proof, and was not trusted just after a server had resumed. | Three copies at about 0, 0.5 and 1.5 s prove it too, and a copy may wait 1 s for its call. |
| Seed 95077966, 1.02 s long | A planned move took 0.6 s. The BYE was marked late with no outage to go back to. | The holder gives that time. |
| Seed 778003599, 1.8 s short | An earlier copy of a callee's 200 waited 250 ms for its save. | A start that moves by over 0.5 s is saved at once. |
| Harsh seed 778001987, 1.06 s short | An heir took 0.5 s off for a stop that might not have been saved. | The stop of an end that is out of touch is saved at once, and that case is gone. |

## What I got wrong

| Guess | What showed it | Now |
|---|---|---|
| A suspended server is still a witness. | A story in which it is also cut off from the ends. It sends no probes, so it cannot know. | `health.Witness` distrusts stops that coincide. |
| Other audio on the same server vouches for a stop. | In the lab, 1 of 520 bills was 5.7 s short without a doubt. Its audio stopped 8.3 s after its address had been announced, which fits a router's giving up ARP. | Each address is judged alone, and a late stop needs other audio. |
| A late BYE without a known outage should be billed only to when the trouble ended. | A server that merely doubted its reach then billed 1.5 s short, in 1 of 300 drain seeds. | The edge names the slow move instead. |
| The request that a 200 answers bounds when it was first sent. | An heir repeats the INVITE. 5 of 3,900 seeds had too little doubt. | The last provisional response bounds it. |
| Three copies may each be 0.4 s early or late. | A thaw and a delayed datagram passed for them, in 1 of 20,000 seeds. | Each of the two gaps must be within 0.35 s. |
| Audio after a move shows that the connection outlived it. | Drain seed 1000130, 3.5 s long. The old code had this too. | Only a message does. |
| An end that never paused left when its audio stopped. | It had asked to hold, in an outage. | A later request voids that witness. |
| Only a later request does. | In silent seed 41001805 the audio stopped with the re-INVITE. The bill was 32 s short, without a doubt. | So does one at the same time. |

An end that mutes for the first time in an outage and then hangs up gives its anchor just what a talking end gives that hangs up at that moment. One of the two must be wrong: either the first has no doubt, or the second has one although its witness survived.
I kept the second right, since it is by far the commoner.

## Results

In 3,000 harsh seeds from 4100000, under the same judge, fcf2955 had 1,011 of 14,535 bills off by over 1 s, and cfc1582c had 1,030 of 14,451, each within its doubt. 1,385 had a doubt.
An earlier 800 gave 261 of 3,888 and 316 of 3,942. The two builds play a seed differently, so only the totals compare. In 800 silent seeds the figures were 602 of 2,292 and 533 of 2,301.

The package grew from 1,144 lines to 1,835, with the doubt, the pulse and the stored form. [A few seeds still failed](bugs/wrong-bills-in-rare-seeds.md), and the pulse has [since been replaced](stalled-connections.md).
