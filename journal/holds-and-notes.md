# One write for all that calls share

**The problem.** A parking slot, a message and a count of wrong PINs are shared between calls, and each must change together with a call's save. Otherwise a crash between the two
leaves a slot that nobody frees, or a message twice. Queues and rooms will need the same.

## What the ledger understands

| Option | Outcome |
|---|---|
| A typed command for each feature | Each feature would need a level, a part of the snapshot and a line in backups. |
| A second write after the save | Each feature would need recovery code for a crash between the two. |
| **One `Commit`: a `Save`, and for each call a small transaction on notes** | Chosen. It has conditions, puts, counts and holds. |

The ledger had notes already, for subscriptions. A hold is a note whose value is a call's id, and the list of a call's holds is another. So snapshots did not change, and one query reads both.
A ticket in a line can be a hold whose name has the time of joining: it sorts, survives a claim and ends with its call.

A call without a transaction still sends a plain `Save`, which every level takes. Its end costs one more look-up, in a set that is empty unless calls hold something.

## The same result twice

The session applies a batch once, but that does not help an heir. It finds a saved call that had asked for something, and does not know the answer.

| Option | Outcome |
|---|---|
| Make every transaction safe to repeat | Holds are. A guess is not, and neither is a delivery once the message has been deleted. |
| Give the result to the heir with the claim | The claim's answer is positional, so that is another command, on the path of every takeover. |
| **The call numbers its transactions, and the ledger keeps the last result** | Chosen. The heir sends the same number again. |

Members and the API write outside any session, where a batch may be applied twice. So each of their transactions has a condition that it makes false. `TestCountsAndFilesAlwaysMatchTheMessages` repeats old transactions at random.

## Keys

A message's key never changes, and its folder is the first byte of its value. The first idea was a folder in the key, but then a backup misses a message that is marked as new while it pages.
Counts are notes that the same transaction changes. They are in no backup, since restoring a message adds to them again.

**A wrong guess.** The key has the message's time in milliseconds, and the reader made the key again from the value. The codec stores a time as a float, so `.300` came back as `.299999952`, and that message could not be found.
A key now rounds, and the time is stored in whole milliseconds.

**Another.** A recording was named by its call and a counter. A caller that repeats its INVITE after the call has ended gets the same id again, so the name now has the time in it.

## The lamp

Members deliver messages, but only servers can tell phones. Each change of a mailbox leaves a note, and the oldest server asks for those four times a second.
It stores an errand, deletes the note and then tells the phones, in that order, so a change at any point is either read afterwards or leaves a new note.
A message from the writer to a server would save 125 ms on average, and would still need the note for when it is lost.
