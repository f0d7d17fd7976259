# Rooms whose mixers store nothing

## The problem

Up to 200 calls, each with an owner of its own, must hear one mix through a crash. Mutes must stay, and no customer may hear a whisper. Except where figures are given, the options were weighed on paper.

## Who owns the mixer

| Option | Verdict |
|---|---|
| A call without legs, which owns an anchor for each seat | It was the plan. Its save grows with the room, each joining needs two calls to agree, and lists, limits and records would all need an exception for it. |
| Each party's call owns a second anchor, at the mixer | The saves stay small. But the room is silent until 200 owners have reopened their seats, and each seat takes a port. |
| **The seat travels with each packet, and whoever relays the address mixes** | Chosen. The address's epoch is the fence, and a standby needs no copy. It costs 28 bytes a packet between servers. |

The ledger only has to make the parties agree on an address. A party first tries to open a meeting, on the condition that no seat is held. Otherwise it joins, on the condition that the meeting's note is the one that it read. Nobody counts, so callers who join at once do not make each other try again.
A lock is in that note, and so ends with its meeting without any tidying.

A lost fixed address could be replaced by a write to the note, but every party would then have to read it and save. Rendezvous hashing over the view needs neither.

At first the mix moved back when the address returned, and servers whose views differed used two mixers until they agreed. The simulation missed it, since it compared the seats' orders and not their mixers, and its meetings were short. With sites 70 ms apart, `TestARoomHasOneMixerWhenItsAddressGoesAndReturns` showed it in 3 of 12 crashes and 3 of 12 drains.
Nothing fences a substitute that is alive, so moving back would need a handover, and a wait would only make the split rarer. Now a mix never moves back. It notes the revision of the newest address at its start, and an address that becomes reachable later ranks behind all that came before it. The price is that a server which returns gets only new mixes.
Reading found a second split: the heir of a drained fixed address mixed for servers with an old view, while the others used the substitute. A server now mixes only at an address that it can draw, so such a drain is silent until its write is known.

**A wrong guess.** At first an heir mixed only once it held the address, since that seemed the simplest way to have one mixer. In `small-rooms` a crash cost 104 ms at worst and a freeze 98 ms, but a drain 169 ms: a standby covers the first two, and nothing covered the drain's write.
The last holder now passes the voices to the heir as it lets go. It has stopped by then, so there is still one mixer.

## Whispers

| Option | Verdict |
|---|---|
| The supervisor's anchor subscribes to the agent's, and the agent's call knows nothing | It needs no save. But only the call knows that its agent has been transferred away, or which codecs its ends have. |
| The supervised call decides who hears the supervisor | A late or lost order would leave the customer hearing a supervisor who believes that it whispers. |
| **The supervisor's own call chooses one of two channels, and no state lets a customer hear the second** | Chosen. A lost order can only keep the agent from hearing. |

Two more ways out were found by reading. Words in the jitter buffer could come out on the new channel, so a change of channel empties it. And a recording at the agent's anchor would have had the whisper, so it takes the peer's packets instead of the mix.

**Another wrong guess.** A supervised call forgot a supervisor 30 s after its last order. Two of 1,600 simulated runs failed; in the one that was traced, an outage of 40 s used that time up, and the agent could not hear its supervisor for 5 s more. The call now counts missed renewals, and an outage is one.

## Mixing

`BenchmarkFrame` gives the microseconds for one seat and 20 ms.

| Rooms of | 2 | 5 | 20 | 200 |
|---|---|---|---|---|
| G.711 | 2.2 | 2.7 | 1.6 | 1.2 |
| Opus | 183 | 184 | 67 | 25 |

Encoding Opus is nearly all of that, so a stream for each of 200 parties would need almost two cores. Only the six loudest voices are mixed, and all other parties share one stream. A speaker is displaced only by a voice twice as loud, or noise would keep making new encoders.
A unit of load is about 7 µs, so the budget of 1,500 is a little over half of a thread's time.

## Converting a call

A converted call is a mix of two. Adding Opus to every offer would change ordinary calls, and have phones that prefer it converted for nothing. So a phone gets it only after a 488. Keys cannot pass beside the mixer as they do in a supervised call, since their clocks differ, so the anchor rewrites them into its own stream.

## A leak

Listings hid a room's PINs from the start, but the plain export has its own list of what to hide, and showed them. The API's test found that.

## A large room through a site's loss

`large-room` passed its one run, with seed 1, on six cores of a busy machine. It had 337 parties in rooms, and 50 supervisors who whispered 65 times. The worst gap was 70 ms in the drain, and 285 in the site's loss.
