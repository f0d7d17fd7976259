# An outside check of queues, recordings, rooms and events

A model that had written none of these read their code, and tried what it suspected on three processes on loopback, with scripted G.711 phones.

All six finds were where two features meet, and none needed a fault:
namesakes that [listen](bugs/centre-namesake-hears-former-tenant.md) or [pick up](bugs/centre-namesake-picks-up-call.md), [a pause that ends unasked](bugs/centre-pause-ends-unasked.md), [one that cannot be ended](bugs/centre-pause-cannot-be-ended.md), [call-backs](bugs/centre-callback-ignores-record-setting.md) and [`never` in a room](bugs/centre-excluded-phone-recorded-in-room.md).

## What held

- One run of 70 s had three kills, two freezes and two drains. Each of its 43 queue calls was offered once and had one recording, with nothing from its pause. The report added up, and no agent stayed busy. The most that a recording listed as lost was 861 ms. A second run gave the same, with 923 ms.
- In that run, 23 placed calls were each ordered twice and rang once. Two followers, one of which kept changing nodes, got the same 748 events with no repeat. The customer heard nothing of a whisper.
- A recorded queue call was supervised, parked and taken out again. Its recording went on, without the whisper.
- Another tenant's token was refused a tenant's meetings, callers, reports, agents, events and orders. A read-only token got no PIN and could give no order.
- Another tenant's withheld caller was not named in events, in a queue's callers or in a meeting.
- A restore brought back a recording, a room's PIN, an agent's status and a queue's counts.

## Leads

These were read in the code, and later tried in Go tests.

| Lead | Outcome |
|---|---|
| Lamps and menus know a tenant by its name alone. | [Real, and fixed](bugs/namesake-shares-live-calls.md), with transfers, parking, mailboxes and alerts. |
| An `on_demand` recording is not carried on if an attended transfer's REFER goes on the other call. | Real, and fixed. `TestARecordingOnDemandOutlastsAnAttendedTransferOnEitherCall` |
| A repeated transfer order gets 404 once its call has ended, though it was carried out. | The reference says so, and nothing is done twice. It was left, since keeping each order's key would cost a note. |

Opus, SRTP, browsers, two sites, lost disks, S3, the webhook and upgrades were not tested.
