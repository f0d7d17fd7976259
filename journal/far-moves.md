# A planned move between far sites

## The problem

With sites 70 ms apart, a drain left gaps of 166 to 288 ms against a target of 100, and `far-sites` once had [stale audio](bugs/far-sites-stale-audio.md).

The [overlap](audio-hop.md#an-overlap-that-ends-with-the-first-order) offered each packet to the heir, which handed back what it had no order for. That is a round trip at each of a packet's two anchors, and one more crossing between them.
The lab's gaps showed it: 92, 126 and 166 ms without a lost packet are 20 ms and two, three and four crossings.

## The floor

A gap is 20 ms and the growth in a packet's time on the way. An anchor that changes sites adds one crossing at some moment, so the floor is 55 ms. Two crossings at once make 90, and with one lost packet 110.
At 0.1% loss some call of thousands always has that loss. So the target allows one crossing at a time, and no more.

## Options

| Option | Verdict |
|---|---|
| Offer a packet only at its first anchor | 90 ms at best. The second anchor would also miss a hold or an answer. Not built. |
| Offer only once the move is seen | The orders and the first offers then race to the heir, and the losers cost a round trip. Not built. |
| The heir tells the old holder of each anchor that it opens | A lost message leaves an anchor at work that should have stopped. And while the network still delivers to the old site, a call within that site crosses twice. Not built. |
| **The old holder relays at once for as long as the heir keeps permitting it** | Chosen. |

The old holder asks every 20 ms for each anchor, with a digest of its orders. The heir answers if it has had no order, or only the same. So both may serve an anchor, each with the packets that reach it, and none needs a detour.
Silence from the heir ends the permit after a round trip and 70 ms, and the old holder is back to offers. Other servers keep sending to the old holder for two round trips and 70 ms after they see the move, or they would reach the heir before its orders do.

## The price

An order that changes an anchor acts up to 140 ms late, in the half second after a move between sites. So the heir waits that long before it answers an order that stops audio, and a hold is still confirmed only once it holds.
An anchor that is ringing or on hold gets no permit, so an answer or a resumption is not delayed. Within one site an offer costs nothing, and no permits are used.

The two do not share an anchor where the old holder gave the address up for a fault, or where a hook moves it, since a cloud drops what is sent from an address that has left. The permit then ends with the heir's first order.

## Results

`far-sites` cut to 9 servers, 6,000 phones and 900 calls, on 12 cores, one run each:

| | Drain: median, p99, worst | Gaps while the returned site's addresses went home |
|---|---|---|
| Offers | 91, 138, 288 | 375 over 100 ms, up to 184 |
| Permits | 20, 58, 119 | None over 62 ms that began with a move |

The 119 is not the move's. It is the start of a call that was answered during the drain, and such calls have it at other times too: their audio begins 120 to 280 ms after the lab expects it. The three that were read were inbound calls from one carrier to phones with SRTP.

`TestAMoveToAFarSiteDelaysNoPacketByMoreThanOneCrossing` has a line of 40 ms on a stepped clock. With offers alone its packets took up to 160 ms.
