# What was tried for the known faults in bills

| The fault | What was run | Result |
|---|---|---|
| A silent party that vanishes is billed until a later fault. | New stories, and the silent seeds | [Fixed](bugs/vanished-end-on-a-connection-billed-to-a-fault.md#the-shorter-bill), but for the seconds before it counts as silent. |
| A silent party that goes without a BYE, or a holder without a connection, is billed up to 30 s short. | The same | [Fixed](bugs/silent-end-without-a-pulse-billed-short.md) for every end that gets pulses. A holder without a connection is unchanged. |
| The simulation's judge allowed bills up to 32 s too long, and 4.5 s too short on a connection. | The seeds | The first allowance is gone, and the second is 1.5 s. |
| It allowed a doubt for any server's alarm or fault. | The seeds | An alarm must now be of the end's own server. A fault on any node still permits a doubt for a callee invited during it. Three narrower rules each failed some seeds, the last only office seeds 88 and 165, with doubts of 1.6 and 1.7 s on right bills. I did not trace those, and left that rule as it was. |
| No simulated call reached another tenant. | `TestNeighbourSeeds`, on 1,500 seeds | It passes a call through transfers, menus, queues, pickups and parking, and found no bug. It fails when a moved leg's time is made to count twice. |
| Early media is billed before its 200. | A unit test, and the seeds | [Fixed](bugs/early-media-billed-before-its-200.md). |
| A call that is written off gives no `call.ended`. | A story | [Fixed](bugs/written-off-call-never-ends-in-events.md). |
| Rare seeds have a short bill or a needless doubt. | The old seeds and fresh ones | [Open](bugs/wrong-bills-in-rare-seeds.md#the-seeds-that-are-open-now), in other seeds. |
| The step's clock has the same type as a time on the wire. | Seven stories | [Fixed](bugs/steps-clock-in-records.md). |
| A placed call whose first save spans an outage never rings. | Only read | Such a call now has [a deadline](bugs/centre-order-in-outage-gives-empty-record.md), and is refused as `overloaded`. |
| A party that first mutes in a fault has no doubt. | No stop before an outage's end counted as a witness, on 200 silent seeds | Not taken. Four more bills had a doubt, and seed 167 failed for a needless one. |
| A vanished end that accepts OPTIONS and BYE for any dialog is billed until our BYE. | Every silent end's stack was tested, and such a stack's 200 to BYE proved nothing, on the same seeds | Not taken. Seed 115 failed, and I did not trace it. It was [fixed later](echoes.md). |
| Packet counts leave out a leg's last 5 s. | Each record waited for a last report, on the same seeds | They passed. It is not taken, since I neither checked the counts nor measured the wait. |
| The audit's seed 503 found a doubt of 36 s on a right bill. | Its history was read. | The carrier's BYE went to a dead server for all of its 32 s. That is [the hold that nobody heard](bugs/wrong-bills-in-rare-seeds.md#a-hold-that-nobody-heard), which the manual states and the audit's judge does not know. Both are unchanged. |

## Later stories and runs

The lab ran on four cores, so each scenario was scaled down. A pass at that size does not show that the fault is gone at full size.

| The fault | What was run | Result |
|---|---|---|
| The judge's allowance `passesForUnseen` accepted short bills. | It was removed. | [Fixed](bugs/silent-end-without-a-pulse-billed-short.md). In 1,000 silent seeds from 98000000, short bills fell from 1,199 to 619 of 5,775, and none is too long. |
| A connection that stalls for under 1.2 s gives a wrong bill with no doubt. | 30 stories | [Fixed](bugs/short-stall-bills-a-holder-long.md) for an end that talks or gets pulses. |
| An unreadable call is billed nothing, and its ends get no BYE. | Two stories | [Fixed](bugs/written-off-call-billed-nothing.md), but for the BYE where no part of it can be read. |
| `silent_ms` is wrong around a cut from the phones, or a drain after one. | Five stories | [Fixed](bugs/silence-misses-a-cut-before-a-handover.md). |
| Bills were wrong with slow disks. | The scenario of `gray-slow-disks-stall-takeover`, four times | Three runs failed, all with seed 1. [Two causes are fixed](bugs/slow-saves-misdate-an-heirs-bills.md), and one is left. The run after the fixes still had a doubt on two calls that ended 1.5 s before their owner died, and a carrier without a re-INVITE 15 s after the loss, which I did not trace. |
| Bills were short when a rack of a hundred servers was lost. | `growth` with 9 servers, of which one and then three are lost, and 700 short calls | It passed. Two tries with 16 servers overloaded the cores. With 1% loss and many holds, one call was stuck for the run's last 45 s, with no record. Its carrier had hung up 0.1 s after the holding phone's fixed address was lost. That is [fixed](bugs/phone-that-ignores-options-gets-no-bye.md). Two more runs were void. |
| Calls of 2 to 3 s without SDP were billed nothing on crowded cores. | An outage of 11 s, with 60% of ends making late offers, alone and beside another run | Alone it passed, with 990 calls. Crowded, the run was void and had eight wrong bills, one of 31 ms for 2.1 s. In the three that I read, the lost owner had last vouched for its calls 3 s before the fault, and the doubt covered the truth. Unchanged. |
| A record was unexpected after a drain on a crowded machine. | Two drains with 1,018 calls, many of them transferred | It passed. My first scenario drained two of three members, and so showed nothing. |
| An address that goes home between sites gives a needless doubt. | `sites-quarter`, seed 152886, with 4 servers and 1,938 short calls | No bill was wrong. One call had a gap of 400 ms in the drain. |
| Five older seeds stopped failing without a traced cause. | Each one's plan, with 100 streams of random numbers | All five seeds pass, and four plans pass in every stream. That of silent 18046692 fails in 6 of 400, by up to 1.3 s within the doubt. In the four that I read, [a pulse was lost just before the fault](bugs/wrong-bills-in-rare-seeds.md#the-seeds-that-are-open-now). |

## The untraced bills, run again

These ran after [the rule for echoes](echoes.md) and the [two seeds' fixes](bugs/two-seeds-misbill-without-doubt.md). A pass does not show that an earlier sighting had one of those causes.

| The sighting | What was run | Result |
|---|---|---|
| Slow disks | `slow-disks`, seeds 1 and 2, on four cores | No wrong bill; the worst errors were 748 and 954 ms. Seed 2 failed for one carrier without a re-INVITE 13 s after the loss, which was seen before and is not traced. |
| Cut uplinks | `sites-uplink`, seed 1 | It passed; the worst error was 652 ms. |
| Two sites | `sites-quarter` on 32 cores, seeds 483119 and 772011 | The first had no wrong bill. The second had one right bill with a needless doubt of 2.009 s, 14 s after a server came back. That is what a BYE gets that may be a third copy, but its logs were not kept. With seed 1 the host withheld 431 s, and 47 bills failed beside 48 lost calls. |
| A rack's loss, and 1,800 calls a second | Not run | |

## Not attempted

These were at most read.

| The fault | Note |
|---|---|
| `silent_ms` is wrong for an address that lapses, and was once 1 s for two calls that had just been answered. | |
| Bills were short for legs whose BYE came late. | |
| Records were unexpected at 1,800 calls a second. | |
