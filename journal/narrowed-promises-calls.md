# The narrowed promises about calls

The ids are those of [the list of promises](../test/repro/promises.md). Unless a test is named, a verdict is reasoning.

**N3, fixed addresses and phones behind NAT or on a connection.** No fix is possible, as [the entry on reach](reach-of-phones.md) shows. Nothing that such a phone sends reaches a live machine, and nothing that one sends passes its NAT. The default mode has no such limit.

**N4, a request on its way to a lost fixed address.** No server ever has that request, so none can carry it out or answer it. An end with a re-INVITE pending must refuse every offer (RFC 3261 §14.2), so only a new dialog reaches it, and
[both ways to one](stranded-reinvites.md) are used. An end whose REFER was lost has its audio "flowing again within 5 seconds", as the specification asks. It may itself hang up 32 s later, and nothing tells it from any other end before that.

**N5, an SRTP phone whose ACK and connection were lost.** No fix is possible. The phone made no offer, so its key is in that ACK and nowhere else. It can be asked again only over a connection, which only it can open.

**N12, what is accepted around a change of owner.**

- Two anchors on two machines cannot take a new epoch at one instant. Refusing the one before in a planned handover would cut the audio for as long as an order takes, which has no bound under the specification's 200 ms. The old owner has stopped by then, and what passes is the ends' own audio, each packet once.
- Bytes that a phone's TCP may already have cannot be replaced by others. So an heir either completes the old owner's request or resets the connection, and a reset breaks "stays reachable". The request was made under a valid lease, and comes ahead of the heir's. The call's claim now [waits for it](bugs/old-request-follows-the-claim.md).
- A request that has left for a cloud's API cannot be called back. The server to which it pulls the address is fenced, so nothing of the old epoch is sent or accepted.

**N13, a trunk with `address: any`.** The specification gives an owner to each "single-registrant trunk". This setting is for trunks that do not register. The trunk's own requests still have one owner, and each call's messages have that call's.

**N24, a takeover's numbers and limits.** The specification asks that no sequence number be corrupted, and RFC 3261 §12.2.2 has an end accept a gap. It asks that survivors not swamp "the store or each other", and says nothing of a carrier's rate, which only the operator knows.
It lets new calls "be refused with 503" in a takeover, and promises no capacity past the machines'.

**N25, an address inherited in the last 3 s.** Such a phone was not local when its address was lost, so it is owed that fault's re-INVITE. The owner that was lost next may not have sent it, and its heir cannot know. The re-INVITE is for the first fault.
A phone that was local all along is [another matter](bugs/local-phone-gets-reinvite.md).

**K5, "SRTP accepts no packet twice".** That holds at one holder, and for a silent end through a move. For a talking end it is [an open bug](bugs/srtp-replay-of-a-talking-end.md).

**K6, "every feature at any step".** [Digits](bugs/info-digit-lost-in-crash.md) now survive, or else [are not confirmed](bugs/digit-confirmed-and-dropped.md). The specification says that "calls still ringing may be dropped", and N4 has the rest. The page on calls now speaks of answered calls.

**Commit 8751b5a, the order of requests.** It had excused any request that was no longer wanted. [Those now keep their order too](bugs/sim-request-overtaken.md), unless a link between servers holds one for over 1 s. So does [a probe ahead of a stray BYE](bugs/probe-trails-stray-bye.md).
