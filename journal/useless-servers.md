# A server that holds its lease and is of no use

A lease shows that a server reaches the members and that one thread of it runs. It says nothing of the way to the phones, nor of the call loop.

## Cut off from the phones

The first rule was 15 unanswered OPTIONS in a row, to 3 hosts that had answered before. The audit broke it twice: a server with two calls missed a cut of 7 s (A25), and two addresses
went home to a server that had rejoined cut off, which never noticed (A45). A server that is new has nobody who answered before. In the simulation, one call and one cut gave silence for good, with either kind of address and in either direction.

| Option | Verdict |
|---|---|
| Hand an address only to a server that has shown that it reaches the phones | Impossible. A NAT admits only the address that its phone talks to, and a server without one has nothing to send from. |
| Servers probe each other's service addresses | They share a segment, and the fault is usually beyond it. The audit's own cut would pass. |
| Silence on all anchors counts | Blind to a cut of the way out, and a held call or two silent phones look the same. |
| Store each address's answering ends, for its next holder | A write for each change. Stored ends go stale, so a fixed address that returns after maintenance would fence its server again and again. |
| Undo the move, without a fence | A planned move sends no re-INVITE and dates no lost BYE, so it would need a second repair path. |
| **A server that has never had an answer doubts itself** | Chosen. It needs no stored state, and covers a return, a takeover and a server that only anchors. |

Only the last was built. It rests on one observation: a server that nobody answers has nothing to lose by being replaced. So one host is enough once a call's audio is at stake, and the work is in making "nobody" true.
Before it gives up, a server also asks carriers and registered phones, and the first reply to an INVITE counts as an answer. Where all ends ignore OPTIONS, as test tools may, no server has ever had an answer, and a mere doubt fences nobody.

An address needs time to arrive. Its probes count from 1 s after the first announcement, or after the hook has succeeded; otherwise a slow cloud would pass the address from heir to heir.

In the audit (seed 104, 4 servers, 2 minutes, 6 of 10 faults being such cuts) the worst silence was 2,672 ms. At one call a second, with six cuts in each run, it was 2,641 (seed 14), and 1,941 with fixed addresses (seed 13). The price is that a server which stays cut off is tried again after 20 s, 40 s and so on, at about that much silence each time.

### What the tests found

- **The end of a common loss was a cascade**, under the old rule too. All servers say that they are cut off, the way comes back, and the first to get an answer fences the rest before they have probed again. A server that was in doubt now fences nobody for 1.5 s.
- An idle server has nobody to ask, so it may try without proof. With 0.5 s of patience it fenced two servers in a common loss of 10 s: flags go up and come down as much as a second apart, so each was alone for a moment. It now waits 1.2 s with only one flag up.
- A doubt was believed only by servers that had had answers, and only those looked for someone to ask. In a cluster with one call, that was none.
- I first counted any response as a sign of touch. An end that hears nothing repeats its 200 for 32 s, so only the first reply to an INVITE that passed since the last touch does.

## A loop that hangs

Renewals have their own thread, so that a busy loop costs no lease. A loop that never came back therefore kept its calls for ever, and none could be held or ended.

| Option | Verdict |
|---|---|
| Renew only while the loop keeps up | The last server runs 2 s behind for 10 s, and would lose its lease with nobody to take over. |
| Time a ping through the loop's queue | It measures the backlog, which is largest just when a replacement does most harm. |
| **Ask to be replaced when one event has kept the loop for 3 s** | Chosen. A busy loop finishes events however far behind it is. Another server does the fencing, so the last one goes on relaying. |

The watchdog counts its own looks and not the time, and yields before each, so a frozen or starved process is not taken for a hung one. Requests count only while one server asks in 30 s. That also keeps
a call that hangs every owner from running through the cluster, and it means that two servers which hang together both stay. Go cannot end a goroutine, and this one may hold the relay's lock, so after the fence the process exits.
