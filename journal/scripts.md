# Calls that the cluster answers itself

**Problem.** A caller in a menu, a mailbox or a parking slot must survive a takeover like any other. Each feature has many states, and a fault can strike in each.

| Option | Why not, or why |
|---|---|
| A goroutine for each caller, which plays and waits | Its place in the code cannot be stored, so an heir would start the menu again. |
| A second call to a feature server inside the process | Two calls, two records and an extra audio hop, and the inner one must still be stored. |
| **A list of verbs in the call's own value** | Chosen. An heir decodes it and calls `Advance`, which looks only at the state. |

A feature is a `script.Program`: a struct that is stored, and a function from the last outcome to the next verbs. None has code for takeovers. Parking took 110 lines, and the codes 90.

**A leg hears a `leg.Far`.** Legs used to reach into their peer. They now get a value that is nothing, another leg or the player, so hold, late offers, SRTP and session timers needed no second version.
`BenchmarkCall`, an ordinary call, ran four times in turn before and after: 260, 336, 317 and 320 µs against 287, 333, 330 and 297, with 709 and 711 allocations. It stores no script.

**Shared state goes with the save.** The plan had a verb Hold. It became `Commit`, a ledger transaction that is stored in the same step as the call. It serves for a slot, a message, and the count of wrong PINs.
The ledger answers a repeated number with its first result, so an heir just asks again. A guess at a PIN is counted before it is checked, so neither a takeover nor parallel calls give a free one.
A change to provisioning cannot go that way, since it is in another store. Its request has the wanted value and no toggle, so a repeat does no harm.

**Lost keys.** A key by RFC 4733 that falls into the gap leaves no trace, and 2100 would become 210. Three rules together close that:

- An entry that is under way at a gap is asked for again.
- So is one that begins within 3 s of it, since its first key may be the lost one. The caller must pause first, or the tail of the old entry would begin the new.
- A pause ends an entry only once the anchor has answered that it has no more keys. A frozen server's silence looks like a pause.

The price is a needless "please enter that again" for a caller who begins to type just after a takeover.

**What the tests found.** The sweep puts each fault at each step of each kind of call. The first 3,000 random seeds had 6,556 stories and 1,759 takeovers.

| Found | Fix |
|---|---|
| A call that was answered in its first save left no record, if that save was withdrawn as too late | The script starts in the step after it |
| An entry that was asked for again repeated "deleted" | News is said once |
| One lost chunk of a recording cut the caller off | Up to a second may be lost |
| `Answer` spun when its anchor was dropped | It no longer waits for an anchor once it has begun |
| A menu's callee was shown a number that the transferor had withheld | The script keeps what the transfer made of the caller. This one was found by reading. |

**Parking.** A slot is a hold, which ends with its call. Taking a call out is a pickup that knows its call's id, so two phones that dial at once meet in one owner's loop, and one gets 404.
A transfer to a script is made only when the script answers. Otherwise a full slot would have cut the transferor off first.
