# What the lab found when the new parts met

## The problem

The ledger, the 30 ms lease, the adoption of connections, the rules for bad links and the billing rule had each passed their own tests. Most scenarios had not run on all of
them together. Each was run with a fresh seed, whole inside one 8-core virtual machine. Scenarios for 32 cores ran with a fifth of their phones and calls, on 5 servers.
[Performance](past-runs.md#the-other-scenarios) has the results.

## A server that is cut off from its phones came back after 2 s

`false-death`, seed 213065: 233 of 500 called phones got 503, and the worst silence was 2,750 ms, although the server had been replaced 215 ms after the cut.

The wait of a fenced server had been shortened to 2 s, to make a mistaken takeover cheap. But a server without addresses cannot test its way to the phones. It took all four addresses
back in the middle of the 8 s cut, and needed 2.5 s to find out again, since a new holder's silence counts only after a second.

It now waits 20 s if it was fenced for that reason. On seed 44777 all phones rang, and the worst silence was 334 ms. A cut that lasts longer still costs one such try, and then one each time
the wait has grown fourfold. Giving back a single address first would quarter the harm. That was not built: an address with few phones may never get an answer, and so the rest would never follow.

## A starved server looked healthy once it was idle

`busy-programs`, seed 88974: the server was replaced three times in 34 s, with 2.2 s of silence the last time.

A server that is set aside must be without trouble for a while, and it judged its cores by how late a sleeping thread wakes. Beside 100 busy programs that stayed under the 60 ms that count as starved. The likely reason is that the scheduler prefers
a thread that has used little. A server that waits for work now computes for 10 ms in each half second, and must get that done within 100 ms. A server with work does not pay for that.

At first only a server that had been set aside did so. On seed 200322 the starved one lost its lease before it was blamed, and came back untried. Now any fenced server is tried, with 300 ms, since it has not been blamed.

## A new holder that died at once took its connections with it

The same run lost 2 calls and left 20 ends stuck. Two addresses had gone home to the starved server 80 ms before it was fenced. It had not even opened them, and their marks were whole on the old backup. But marks were good only
for the very next epoch, since a later heir could not know what had been sent in between. All their phones were reset, and 80% of the lab's phones then stay away for 30 to 90 s. The same window, about 100 ms on busy cores, followed every takeover.

| Option | |
|---|---|
| The heir goes on with the old backup, which notes the epoch | No write and no refill. But marks of two epochs then mix in one replica, and the window stays open until the heir has reached the backup. |
| **A holder confirms nothing until the store's entry is its own** | Chosen. Whatever the store names is then good for any later heir, with no rule about epochs. The cost is that messages to an address's TCP phones wait for the whole adoption and one write. Audio does not. |

The holder names its backup only once it has marked every adopted connection, or the new entry would hide marks that the old one still had. It first gave up on that after 250 ms, and on seed 200322 a starved holder
so threw away good marks half a second before it was replaced. It now waits as long as for any failing backup, 5 s.
The home of an address is no longer chosen as its backup, since it is the next holder.

## Phones that ignore OPTIONS got a re-INVITE after a long outage

`majority-loss`, seed 148898, had 3 needless re-INVITEs. After an outage of over 1.5 s a local phone is asked with OPTIONS, and a re-INVITE followed if it ignored that, whatever its anchor had heard meanwhile.
The new owner now asks the anchor too, and audio counts as the answer. A phone that sends nothing and ignores OPTIONS still gets the re-INVITE, because nothing else can show that it is there.

## An address that had just gone home made its phones strangers

In `majority-loss`, seed 173563, an address went home 71 ms before the majority lost power, and its phones got needless re-INVITEs 15 s later. Seed 103857 failed on that figure too. An end was local only if its call had been saved since its address
last moved, because an unsaved move may be one that was never repaired. But a planned move of a floating address needs no repair. The address now keeps the revision of its last unplanned move, and only that counts.

## What is left

**A connection has one backup.** When a holder and its backup go together, its phones are reset. `random-faults` does that in two ways: it freezes three servers at once, and it kills an heir about 200 ms after the first loss.
Of three such pairs of losses since the change above, one reset nothing, one the phones of one address and one those of two. Phones that are slow to reconnect are then unreachable for up to 90 s, and one that has a request or a session timer running gives its call up.

The promise to phones covers one crash, so the quirk was taken out of `random-faults` for a while. That hid a failure instead of mending it, so the quirk is back and the scenario fails on it.

Two backups would cover the pairs. They were designed and not built, because of one hazard: two replicas may hold different unconfirmed marks. An heir that resends the newer one's bytes and dies
would let the next heir seal another text under the same record number, so an heir would have to hold back what it resends too. The freeze of three would also need replicas that outlive their server's fence.

**An heir can deliver the old owner's last request after the claim.** In `busy-programs`, seed 138556, five OPTIONS of the old owner reached TLS phones 38 ms after their calls had a new owner, and the judge counts those as stale.
The heir must send what a mark holds, since the phone may have had part of it. Adopting that address took 120 ms, and the claim 70. Such a request still comes before all of the new owner's on its connection. The claim would have to wait for the adoption.

**A half-second burst can count as overload.** In `random-faults`, seed 137763, two servers held most addresses when the lab called 500 phones. After about 650 ms they refused the 61 calls that had waited 150 to 330 ms, all at once.
That fits the rule that a queue which has grown for three ticks is an overload. The run's other bursts were served.

**Some local phones still get a re-INVITE:** six in those 200 faults, and one in `busy-programs`. The last was a probe after an ignored OPTIONS. The six were not traced, and that run was without the change for addresses that go home.

**A starved server can go unnamed for a while.** On seed 92756 it lost its lease twice before any other server had heard that it was starved, and `peer_starved` was not named within 10 s.
Such a server also reports `address_removed` for addresses that it has just lost, although no other program touched them.

## Wrong guesses

- The first lost calls of `random-faults` looked like the window above. Most came from a plainer fault: an heir that held its address before the store showed it never named a backup at all.
- A stuck call in `bursts`, and phones that seemed not to be reset in `majority-loss`, were taken for faults of the NAT's rebinding and of the resets. The phone in `bursts` had registered again and got no answer, because
  an heir's registrar could not write for its address. Neither came back once that was mended.
