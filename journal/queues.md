# Queues without a master

**The problem.** A queue is shared state: a line, the agents, and the counts. A product that keeps those in one process loses them with it. Here a caller must keep its place through any fault that a call survives,
no agent may be offered two callers, and the reports must add up exactly.

## Where the state is

Each fact is written in the same ledger command as the save of the call that causes it. So there is no recovery code.

| Fact | Kept as | What lost, by reasoning and not by measurement |
|---|---|---|
| A place | A hold, into whose name the ledger writes its own serial | The time of joining in the name: two servers' clocks would decide who came first. |
| An offer | Holds on the agents and on the ticket, all or none | Giving the ticket up while an agent rings: the count of those waiting and the positions would each need two lists. |
| A busy agent | An entry in the call's `Uses`, from a name that each leg carries | A hold for the whole call: it would not follow a leg into another call in a transfer, and would miss the agent's own calls. |
| Wrap-up and idle time | A note, written with the save in which the agent's leg leaves | A timer in a server, which dies with it. |
| Those who abandon | Not at all: they are the rest | A count would be missed by a call that panics. The sum then holds by construction, so the judges compare each count with the records and the ends. |
| A call-back | The ticket's note, with a number in place of a call's id | Keeping the first call alive would spoil its bill. A second call begun at once needs a handover in which two tickets or none exist. |

An agent stays busy until its phone has answered our BYE or CANCEL. Otherwise the next INVITE could overtake that. It costs a call up to one more save for each phone, in tenants that have a queue.

## Who dispatches

Every server does, for the changes that its own calls make, and the oldest also sweeps five times a second. A dispatcher reads the free agents and the front of each line in one query, matches them, and sends hints. It remembers nothing that matters.
A mirror that follows a feed of changes would be cheaper for each offer, but is state that can be wrong after a fault. It was not built.

`BenchmarkOffer` finds the caller for the one free agent of 3,000 in 200 queues. These are three alternating runs on a busy machine, in ms:

| Callers in the longest line | 25 | 2,500 | 25,000 |
|---|---|---|---|
| A key is built for each agent | 0.88 to 1.06 | 0.93 to 1.02 | 0.94 to 0.99 |
| A busy agent costs one look-up | 0.59 to 0.65 | 0.65 to 0.69 | 0.52 to 0.66 |

So the cost grows with a tenant's agents and queues, and not with the line. The gap between a server's surveys grows with the agents and the servers, to bound the leader's share. Its own gain was not measured.

A caller whose server is lost is matched like any other, so its agent waits for the takeover. Passing that caller over would keep agents busier, and would be a lost place.

## What went wrong

**Three saves for an offer.** A script saves at every verb: the claim, the start of the offer, and the INVITE. In `contact-centre-full` most of 1,741 calls went to one heir, and the offers for its callers were late.
An heir that repeats a transaction gets the same result, so the verb after one needs no save of its own.

| One run each, on 11 shared cores | Slowest offer around the fault | Away from it, p50 and p99 | `lost_places` |
|---|---|---|---|
| Three saves; the machine's load was about 60 | 1,170 ms | 32 and 254 ms | 62 |
| Two saves and the cheaper survey; a load of about 33 | 881 ms | 24 and 56 ms | 0 |

The loads differ too much to say what the change gained by itself. Two of the 62 were in the takeover. The other examples came when 7,000 callers hung up within 3 s at the run's end, and offers rang up to 0.9 s after a later caller's.
The judge's limit of 250 ms now applies only during the run. It gained a rule that applies throughout and needs no clock: an agent must be idle for each caller who is passed.

**A caller with only G.729 was refused.** The player offered its own codecs, though music is all that such a caller would miss. It now keeps its codec and hears silence.

**The first seeds could not see a double claim.** With the ledger's check of holds taken out, 40 seeds passed: callers joined one after another, so all dispatchers agreed. `TestQueueRaceSeeds` has callers of different priorities dial at once across distant sites, and 8 of 100 seeds then failed.

**Two leads on bills.** Agents ring for longer than any earlier story's phones, which showed [a needless doubt](bugs/wrong-bills-in-rare-seeds.md#the-last-five-seeds).
And 3 of 600 seeds with fixed addresses and sites 120 ms apart billed a caller 1 to 3 s short. In the two that were traced, its ACK waited behind saves of 480 ms, and was lost with the site. None of those 600 does so without the needless save.

Of 2,400 fresh seeds, none broke a promise of queues, and four failed on bills. Two were an agent's own `*24` call, billed short because its ACK waited behind the same kind of save, and they pass without it.
An ACK can still be lost behind a save that is needed, as in any call. The other two are open: a caller's bill that is right to about 1 s has a needless doubt. They are `TestQueueSeeds -first 880405 -seeds 1` and `TestQueueRaceSeeds -first 880592 -seeds 1`.

**Every call recorded, on too few cores.** `contact-centre` with `recorded_share: 1` and seed 4471 failed on 3 cores, where the lab itself ran 261 ms late. Offers took up to 1,970 ms, and `lost_places` was 2.
One recording lacked an agent's side for 6 s after the freeze without saying so, and another had a gap of 2,044 ms. The same seed passed on 11 cores. Neither recording was traced, but [two causes of unlisted gaps](recording.md#chunks-that-may-overlap) have since been fixed.
