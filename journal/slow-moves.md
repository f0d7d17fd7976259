# Addresses that take seconds to move

**Problem.** A cloud accepts a move at once and carries it out 2 to 20 s later, and a second request may restart the first. fcf2955 took the hook's exit for the move's end.
So an heir heard nothing for 1.5 s and passed the address on, a hook was killed at 10 s, a stall of 0.5 s cost a whole move, and a drain lost all signalling for the move's length.
A model that tried the release as a provider found these, with `fence-async-hook-bounces-address`, `fence-slow-hook-never-finishes` and `scenarios/slow-moves.yaml`.

## When has an address come?

| Option | Why not, or why |
|---|---|
| Require hooks to wait | Each user would have to get that right, and ARP and BGP have no hook. |
| Wait a configured time | Bills and drains would always pay for the slowest move. |
| Learn the time from past moves | The first loss comes before any lesson, and an idle address teaches nothing. |
| **The first packet**, with the configured time as a limit | A packet socket sees it in any mode and engine, before the machine has the address. It is open only during a move. |

A hook that does nothing cannot be told from a cloud that needs 20 s. So by default such an heir now keeps an address for about 28 s, where it kept it for 1.5 s. A hook that fails is still found in 1 s, and `move_time` shortens the wait.

## A stall

| Option | Why not, or why |
|---|---|
| A longer lease | A server that is cut off would act for longer. |
| Ask for the address at once, and take the request back if the server wakes | A loss would cost the move alone. But each stall costs two requests, and perhaps a second gap. Not built. |
| **Put off only the report** | The gate shuts as before, and no safety rests on it. |

Waiting as long as a move takes would bound the regret best, but doubles the silence of each real loss. 0.3 of it bridges 0.5 s with moves of 2 s, and keeps a loss within 700 ms of the move.
It gives up the scenario's goal of 2,200 ms at the 99th percentile, which only a takeover without any wait meets.

A stall also killed a hook that was running, and its second request may restart a move. The leash now stops the hook's processes, and lets them go on when the lease is back. A stopped process sends no more than a killed one, and a lease that comes back means that nothing was taken over.
Letting the hook run on through the lapse would be simpler, but a server that is cut off could then pull an address from its heir.

## A drain

| Option | Why not, or why |
|---|---|
| Hand over first, and pass audio on (fcf2955) | Signalling is lost for the whole move. A cloud that checks sources also drops all that the heir sends. |
| The same, with signalling and TCP tunnelled both ways | It needs a new path for every kind of packet, behind the gate. |
| **Move first, and hand over at the first packet** | The hand-over is the ordinary one. Nothing new is stored, and a hook that fails costs nothing. |

The first way stays for an address that its holder cannot serve, and for a cluster whose upgrade is not finished.

## Connections at an heir whose address is on its way

The heir sent at once what each phone might lack. The ACKs went to the old place, so its kernel backed off: with a move of 2 s, the try that worked was the one 3 s after the first. Calls wait for that ACK, and were claimed 3,743 ms after the loss, over a second after their audio was back.
With a move of 100 ms the same cost 1 s, which fits the few phones in `two-sites` that were silent for 2,102 ms after a site's loss where carriers had 1,187: an end with SRTP may need its call's owner. In one run since, the worst was 1,100 ms and the 99th percentile 1,092. A probe after 250 ms did not help, since Linux answers one in 500 ms.

The heir now makes its sockets at once, and writes to them when the address has come. Making the sockets only then would put thousands of system calls behind the move.

The phones back off too, and only an outage of the heir's own made it look for that. Now it looks at every adopted connection 1.1 s after the address has come. Where bytes are still missing it sends [the hints](bugs/phone-unheard-after-outage.md), and dates what then arrives from the adoption, so that an INVITE which has waited for seconds is refused and does not ring.
In a test the phone was unheard for 13.3 s before, and its INVITE counted as new.

We expected that to explain INVITEs that rang 31 s late after repeated cuts of an uplink. It did not: most of those were on UDP. The cluster had been deaf for 22 s, since only the first of four cuts led to a takeover, and the first copy to arrive was the caller's last. Nothing in a copy says how old it is.

## Numbers

`slow-moves` cut down to 4 servers, 700 phones and 70 calls, with a lease of 160 ms, on three cores of a busy machine. Worst silence in ms, one run each:

| | Machine lost | Stall of 0.5 s | Drain |
|---|---|---|---|
| Without the wait for a stall | 2,185 | 2,182 | |
| With it | 2,643 and 2,640 | 548 | 60 |

With all 9 servers and the default lease, but 10,000 phones and 400 calls, it passed on 11 cores in one run: 2,642 ms for the machine, 559 for the stall, 62 for the drain and 2,645 for the zone. It has not been run at its full size.

With moves of 20 s, a stall of 2 s cost 2,044 ms, a drain 79 and a lost machine 23,042, and no call was lost. That is now `scenarios/very-slow-moves.yaml`, with 4 servers, 600 phones and 80 calls. The judge allowed only 5 s after a fault for re-INVITEs, refusals and phones to ring. Where the move alone takes longer than that, it now counts from the move's end; moves of 2 s get no more time than before.
The scenario has no phones that are slow to reconnect. A phone on TCP or TLS gives its connection up after 10 s without an answer, and one that then waits 30 to 90 s cannot be rung by anybody.
It passed with 2,040 ms for the stall, 41 for the drain and 23,043 for the loss. Calls that ended during the move were billed up to 21 s short, within their doubt.

## Wrong guesses

- Putting off the grantors' report seemed enough. But with moves of 20 s the other servers found the stalled one's links dead, and replaced it after 2.2 s. They now wait as long, which also delays the cure of a link that is really bad by up to 2.3 s.
- An heir took phones whose TCP had backed off through a move of 20 s for ones with a gap, and reset dozens of connections. Its wait now begins when the address has come, and the next run reset none.
- A first cut with 6 servers, 3 members, 4,000 phones and delay lines did not fit three cores, and showed only starvation.
- The lab's judge counted the announcement of a server that had rejoined as an act of its fenced incarnation. It now allows gratuitous ARP, and nothing else, from a later incarnation where moves take time.
