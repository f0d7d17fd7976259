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

## Not attempted

These were at most read.

| The fault | Note |
|---|---|
| The step's clock has the same type as a time on the wire. | It reaches `started_at`, a transfer's time, a script's share, a queue's wait, and the times of a 481 and a 491. |
| After a long outage a refused call may be written after an export's `complete:`. | The oldest heartbeat of the unfenced servers could bound that time. |
| A placed call whose first save spans an outage never rings. | |
| `silent_ms` is wrong around a cut from the phones, a drain after one, or an address that lapses. | |
| A connection that stalls for under 1.2 s, or a party that first mutes in a fault, gives a wrong bill with no doubt. | |
| A vanished end that accepts OPTIONS and BYE for any dialog is billed until our BYE. | |
| An unreadable call is billed nothing, and its ends get no BYE. | |
| Packet counts leave out a leg's last 5 s. | |
| Bills were short on a hundred servers, on crowded cores, with slow disks, and for legs whose BYE came late. | |
| Records were unexpected after a drain on a crowded machine, and at 1,800 calls a second. | |
| An address that goes home between sites gives a needless doubt. | |
| Five older seeds stopped failing without a traced cause. | |
