# What was tried for the known faults in bills

| The fault | What was run | Result |
|---|---|---|
| A silent party that vanishes is billed until a later fault. | New stories, and the silent seeds | [Fixed](bugs/vanished-end-on-a-connection-billed-to-a-fault.md#the-shorter-bill), but for the seconds before it counts as silent. |
| A silent party that goes without a BYE, or a holder without a connection, is billed up to 30 s short. | The same | Unchanged. That page has the proof that only a probe each second can do better. |
| The simulation's judge allowed bills up to 32 s too long, and 4.5 s too short on a connection. | The seeds | The first allowance is gone, and the second is 1.5 s. |
| It allowed a doubt for any server's alarm or fault. | The seeds | An alarm must now be of the end's own server. A fault on any node still permits a doubt for a callee invited during it. Three narrower rules each failed some seeds, the last only office seeds 88 and 165, with doubts of 1.6 and 1.7 s on right bills. I did not trace those, and left that rule as it was. |
| No simulated call reached another tenant. | `TestNeighbourSeeds`, on 1,500 seeds | It passes a call through transfers, menus, queues, pickups and parking, and found no bug. It fails when a moved leg's time is made to count twice. |
| Early media is billed before its 200. | A unit test, and the seeds | [Fixed](bugs/early-media-billed-before-its-200.md). |
| A call that is written off gives no `call.ended`. | A story | [Fixed](bugs/written-off-call-never-ends-in-events.md). |
| Rare seeds have a short bill or a needless doubt. | The old seeds and fresh ones | [Open](bugs/wrong-bills-in-rare-seeds.md#other-seeds), in other seeds. |
| The step's clock has the same type as a time on the wire. | Two stories | [Fixed](bugs/steps-clock-in-records.md) for messages that arrive. |
| A placed call whose first save spans an outage never rings. | Only read | Such a call now has [a deadline](bugs/centre-order-in-outage-gives-empty-record.md), and is refused as `overloaded`. |
| A party that first mutes in a fault has no doubt. | No stop before an outage's end counted as a witness, on 200 silent seeds | Not taken. Four more bills had a doubt, and seed 167 failed for a needless one. |
| A vanished end that accepts OPTIONS and BYE for any dialog is billed until our BYE. | Every silent end's stack was tested, and such a stack's 200 to BYE proved nothing, on the same seeds | Not taken. Seed 115 failed, and I did not trace it. |
| Packet counts leave out a leg's last 5 s. | Each record waited for a last report, on the same seeds | They passed. It is not taken, since I neither checked the counts nor measured the wait. |
| The audit's seed 503 found a doubt of 36 s on a right bill. | Its history was read. | The carrier's BYE went to a dead server for all of its 32 s. That is [the hold that nobody heard](bugs/wrong-bills-in-rare-seeds.md#a-hold-that-nobody-heard), which the manual states and the audit's judge does not know. Both are unchanged. |

## The judge's allowance for an end without a pulse

`passesForUnseen` lets the simulation's judge accept short bills that it refused before. These were tried without it.

| The system | Seeds that fail, of the first 200 silent ones | Of 1,000 from 98000000 |
|---|---|---|
| As it is | 1 | 5 too short, 2 too long |
| Bills such an end until the fault | 22, with 34 bills too long | Not run |
| Gives every silent end a pulse, carriers too | 0 | 1 too short, 6 too long |

All three were run before an end with a pulse was billed 0.35 s less, which mends the first row's two long ones.
Pulses for all cut the short bills of those 1,000 seeds from 1,199 to 647 of 5,775. But they would go over a carrier's rate, and cannot help an end that ignores OPTIONS. So the allowance stays.

## Not attempted

These were at most read.

| The fault | Note |
|---|---|
| After a long outage a refused call may be written after an export's `complete:`. | The oldest heartbeat of the unfenced servers could bound that time. |
| `silent_ms` is wrong around a cut from the phones, a drain after one, or an address that lapses. | |
| A connection that stalls for under 1.2 s gives a wrong bill with no doubt. | |
| An unreadable call is billed nothing, and its ends get no BYE. | |
| Bills were short on a hundred servers, on crowded cores, with slow disks, and for legs whose BYE came late. | |
| Records were unexpected after a drain on a crowded machine, and at 1,800 calls a second. | |
| An address that goes home between sites gives a needless doubt. | |
| Five older seeds stopped failing without a traced cause. | |
