# Events that survive a node

## The problem

A follower must be able to go on at any node, after any node's death, from the id of its last event. A call whose tenant nobody follows must cost next to nothing more.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not, or why |
|---|---|
| An outbox in the call, sent at least once and numbered by call | One id cannot stand for a place in every call's numbers, and an ended call has no outbox. Something would still have to store and order the events. |
| The ledger derives events from each call's summary | Every member would decode every save. The events' meaning would become part of the state machine, so that any new event needs a new level. |
| Each save carries its events, and the ledger drops those that nobody wants | Every call pays for encoding and replicating them. |
| **The view says who is followed, and only their saves carry events** | An ordinary call pays one `len` of a map for each step, or two look-ups once another tenant is followed. An event exists exactly once, because its save does. |

The price of the last is the first follower: its stream begins 100 ms later, while the servers learn of it. An id has the time at which the following began, so a follower that comes back after that has lapsed gets `gap`.

## Differences, not announcements

No part of the call says "I have answered". After each step the call lists what is so, such as who rings, talks or holds, and the events are the differences from the stored list.
So a transfer, a pickup or an heir needed no code, and a call that was under way when the following began catches up by itself.

## Reading

A node asks the ledger's leader for the numbers of all logs every 25 ms, while anybody follows there, and a stream reads only when its number has grown. A push would save about 12 ms on average, which no screen pop needs.

## Orders

A live call keeps the digests of its last 128 orders, in the save that carries each out. A placed call has no call to keep its key, so its id is a hash of the key, and the ledger admits one call of each id.
The ledger forgets an ended call's id after 64 s, so the first save also writes a note that stays for a day.

The members' task that deletes old events and those notes was written and never started. The linter found that, and no test had.
