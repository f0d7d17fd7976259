# After a long outage a phone that lacked its last ACK was unheard, and then reset

**Fixed.**

**Who found it.** The audit, with seed 2803 in two sites.

**How it showed.** Seven connections broke in five outages of 40 s, 5 or 10 s after their adoption, and their lamps stayed wrong.

**Cause.** The logs and `ss` on the phones' side showed three.

- The holder died between a mark and its ACK. The phone's kernel joined those bytes to the next as it repeated them, so the heir's first ACK covered part of a segment. Linux then sets its count of retransmissions to 0, after which it ignores ICMP hints, but keeps its timer of 30 s.
- A stalled connection from a carrier's address was reset after 5 s, although a phone had registered on it.
- One that was stalled inside a message was reset after 10 s, since a new incarnation has no outage of its own to excuse it by.

Our first guess, a round-trip estimate that the late ACK had inflated, was wrong.

**Fix.** A mark has the offsets of the three before it, and the heir sends its hints for those 20 ms before it makes the socket. Without that wait the ACK overtook them in one test of 30. Sending them only within 5 s of the outage left two phones of an overloaded audit unheard, we think, so that is now 30 s. A phone's connection is kept wherever it comes from, and the limit for the rest of a message waits for a stalled peer.

**Test.** `TestAPhoneWhoseLastAckWasLostWithItsServerIsHeardSoonAfterAnOutage` and `TestAPhoneThatStallsInsideAMessageAtACarriersAddressIsKept`.

**Cost.** From level 3 a mark is up to 18 bytes longer. After an outage, each connection that was active in its holder's last 2 s gets up to 48 more ICMP messages.
