# Second reading of the last changed tests, and of the simulation's judge once more

A model that had written none of the changes read them at 2ee7bed, against 1bec263 and 0d40c38. It asked of each whether it is as strict as what it replaced.

## Tests

| Test | Change | Verdict |
|---|---|---|
| `TestAnOrderToTheHeirEndsTheOldAnchor` (16417e3) | `drops` moves the clock twice by `parkTime`. | Stricter than its first form, and still **weaker** than `misses`. The first jump expires whatever is parked. A mutant that parks a held end's packet for 30 ms and then sends it passes. With the clock moved a tick at a time, that mutant fails and the true code passes. `drops` now moves it 5 ms at a time, since single ticks took 43 s. |
| `TestAMarkWithACipherThatThisReleaseLacksEndsInAReset` (9c41b6f) | Its phone sends a keep-alive, and the test no longer calls `Reset`. | As strict as at 0d40c38, where a delayed ACK drew the reset. Neither form shows that a phone which sends nothing is reset. |
| `TestACallIsToldThatItsPhoneIsStalledAndTheConnectionIsKept` (c71e19f, 2ee7bed) | Changed, and changed back | The same. The file equals that of 1838f34, and neither older commit has it. |
| `test/repro/calls-digit-lost-in-link-blip` (e9c80dc) | It wants the confirmed digits, where it wanted both. | **Weaker**, and more so than the new promise needs. Its control no longer wants the first digit on UDP, which does arrive. The second digit waits for the first one's response, so it is no longer sent just after the blip. It sees a repeat only under a new branch, since the kit drops copies. It would also fail a digit that got 500 and arrived once, which the manual allows. |

## The simulation

The [earlier verdicts](second-reading-calls-and-bills.md#the-simulation) stand, except that `troubleAt` is not stricter in every respect.

| Rule | Against 1bec263 | The [proof](bugs/sim-excuses.md) | What it no longer catches |
|---|---|---|---|
| Trouble after an address is lost (`noteServed`) | **Weaker.** It lasts until 4.5 s after the heir serves the address. Only a release began those 4.5 s before, and a crash's trouble ended 2 s after its repair. | Holds, since a BYE may be a late copy. But the page lists it as narrowed. | A short bill of a silent end that leaves in the added time, which is about 2.5 s after a short crash |
| A drained server's stop (`faults.drain`) | **Weaker.** It is a second fault, whose time begins anew. | None is given. | A short bill for as long again as the drain took, if the server kept something or another fault is under way |
| The first packet (789eefb) | **Weaker** by 5 ms, or by an election. Stricter than before that commit. | Holds for the first packet. It does not cover the later ones of the same election, which are dropped too. | A bill that leaves out those packets, though their anchor outlived the election |
| A holding end that goes without a BYE | **Weaker** below, and stricter above | Holds only until the next probe, and its test plays 10 s. The rule has no such bound. | A cluster that never probes, whatever its bills lack. The tests of `liveness` cover when probes are due. |
| A REFER that lay through an outage | **Weaker**, as the promise changed, and stricter than at 0d40c38 | Holds | A transfer that fails because the cluster took up to 2 s after an outage of 30 to 32 s |
| A ring-back without any NOTIFY | As strict. A story gets there only after its connection broke. | Holds | |

The first four were tightened in a copy: no added trouble after a loss, no second fault, all packets of the election, and a least bill of 32 s before the end left.
Every story passed, as did 10,500 plain seeds, 2,100 harsh ones and 1,050 of drains, but for seed 77004556. That one fails on an SDP version, and does so with the judge as it is. `TestEveryStep` was not run.
So these runs needed none of the four, though rarer seeds may.
