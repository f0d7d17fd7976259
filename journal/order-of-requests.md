# The order of our requests, and ACKs that audio depends on

## Two requests that swap

The audit saw an OPTIONS arrive after the re-INVITE that followed it (A37), and a stricter check in the simulation had been taken back after failing in 4 of 40,000 seeds. There were two causes.

- A re-INVITE did not wait for a NOTIFY in flight, whose next copy then came second.
- An address's old holder passed a request on to the new one, while the next request went there directly.

| Option | |
|---|---|
| Holders drop a request below the last CSeq that they sent | They would parse SIP and keep state for each dialog, which a new holder lacks. |
| Always give the older request a new number | A digit would be sent twice. |
| **One request in flight, and none follows its address** | Chosen. The owner repeats what is in flight at each move anyway. Only an end without audio is worth withdrawing a request for. |

The check is strict again. In 30,000 seeds three swaps were left, all with fixed addresses and two ways to one end. One is gone, since a drain now waits for a request in flight before it changes the flow.
The others cannot matter: a copy of a request that the end already has, and a second BYE. A probe that was given up can likewise trail the BYE.

## A CANCEL that overtakes its INVITE

In seed 60574 an heir's CANCEL got 481, the lost owner's INVITE came after it, and the callee's 183 died with its holder. The callee repeats its 481 to every further CANCEL for 32 s, so it rang on.
Repeating the INVITE would draw the 183 again, but would also ring each callee whose INVITE had never left, which is why only an owner that had sent it did so.

A transaction is matched by its branch, and the rest of a copy is not read. So the copy now has `Require: x-cancelled`. A callee that has the INVITE repeats its response. Any other must refuse with 420,
and then takes the original for a copy. That also ended the short ring before a new attempt on a lost fixed address (A41). An end that disregards `Require` rings for a round trip.

## Late offers

If the caller makes no offer, the callee's audio depended on two ACKs: the caller's, with the answer, and ours, which passes it on. One that died with a TCP connection came again only when the phone reconnected.
The simulation excused that silence.

| Change | Cost |
|---|---|
| We make the offer to the callee, if either end is on a connection | Most callees then choose G.711. One that has none of five common codecs refuses. |
| The caller's plain RTP passes before its answer, to where its packets come from | For a round trip the latch has no port to prefer. |

Making the offer always would have deleted the code for a waiting ACK. I kept it for ends on UDP, which keep their own choice of codec, and for calls that ring through an upgrade.
With the excuse gone, seed 16747 lost such an ACK and the next 200 after a freeze, so that ACK is now always sent twice. A caller with SRTP still waits for its connection: its key is in the lost ACK and nowhere else.

## A hold in a power cut

The audit once saw a hold go unanswered though a copy came a second after the cluster was back (A27). As a story, with the copies at 15.5 and 31.5 s and the restart in steps of 100 ms before them,
every copy from 650 ms after the restart is answered. Until then restarted grantors assume that the longest lease is outstanding, so nobody may serve the address, and the copy finds no socket.
Real members need longer to start, which would explain the second. No record of that run is left to check it against.
