# A call is one value, and every step settles it

## Problem

A takeover may come between any two steps of any feature. If each feature has handlers that react to events ("on the callee's 200, send the caller a 200"),
an event that died with its owner is never reacted to, and each feature needs recovery code for each place where that can happen.

## Options

Only the third was built; the others were rejected on paper.

1. Handlers, plus a recovery routine for each feature.
2. Store the messages in flight and replay them. The stored bytes name the dead server's address in Via and Contact, and a repeated old 200 OK sends some phones' BYE there.
3. Events only change the value. After every event one function, `settle`, compares the value with what should be and does what is missing: a leg without an anchor asks for one,
   a pending INVITE whose peer is up gets its 200, a leg that has left gets CANCEL or BYE. Messages are written afresh from the value for each copy, and a branch follows from our tag and the CSeq.

## Result

Adoption is an event like any other. It marks what the old owner may have done after its last save, and `settle` does the rest. Ring groups, forwards and both transfers have no
recovery code, but for asking again for the other call of an attended transfer. A talking call between a phone and a carrier is stored in about 830 bytes, and a plain call takes five writes
(admitted, answered, the caller's ACK, ended, removed), of which the third delays nothing.

## What the tests found

The sweep in `internal/call` (ten faults at every step of every kind of call) found one small fault with floating addresses (a hang-up during the gap was recorded as `vanished`), and two with fixed ones. Both of those came from one wrong
guess: that an end's retransmitted 200 always reaches the heir. With fixed addresses it goes to the dead address for ever.

- An heir could not ACK its predecessor's re-INVITE, so the end refused every new one with 500. A re-INVITE on a fixed address is now saved before it is sent.
- A callee that answered during the gap was never cleared. The response to our CANCEL carries its tag, which is enough for ACK and BYE.

One fault at a time was not enough. Random seeds of the whole-cluster simulation, with reordering and several faults, found four more: a CANCEL that overtook its INVITE left a phone ringing;
a second takeover forgot that the first ACK carried an answer; a re-INVITE overtook a NOTIFY; and a re-INVITE that reached the caller before our 200 drew a 481, which was taken for a hang-up.

The lab found a wrong guess that neither could: that TCP needs no retransmission. A message for a TCP phone travels from the owner to the connection's holder first, and the connection dies with that holder.
A lost ACK ended such a call 32 s later, since the phone's repeated 200 was lost too. Requests are now repeated on every transport, and a recent ACK on each new connection. A run on an overloaded machine, in which
servers were fenced over and over, showed the same for a takeover's own re-INVITE: it too is saved first when it goes over a connection. An heir's first is the exception: at full size with fixed addresses,
2,800 of them queued for their saves on a busy machine, and its CSeq can be guessed. So can the one after the stored CSeq, which a live owner's repair uses: an heir now acknowledges that too, unseen.

One fix made things worse. With fixed addresses, an INVITE that arrives after its CANCEL rings a phone whose 180 goes to the dead address (3 seeds in 100,000). Sending the INVITE once more, to hear
that 180, left a phone ringing in 15 seeds of 20,000: usually the first INVITE had never been sent, so the copy started the ringing, and one lost 180 was enough. Run as a whole transaction, and
ended with a BYE that is repeated too, it passes those 20,000.
