# A phone took the lost owner's 200 OK six seconds after the claim

**How it showed.** A caller on TLS is out of reach for 9 s from just before its answer, and the call's owner loses power. The heir claimed the call, sent the callee a re-INVITE and took its hang-up. The caller then got the old epoch's 200 and its SDP.

**Cause.** It was by design. To [spare such a phone a reset](crash-resets-phone-out-of-reach.md), 501ed4c7 let a claim go ahead if a connection held only responses and ACKs, and 54d9b6b4 reworded P3 to match. The argument was that the new owner would send the same. But the specification allows one epoch whose signalling is accepted, whatever it says. No judge noticed, since all of them looked only at requests.

**Fix.** Any message that an end has left unacknowledged for 4 s costs it its connection before the claim, and P3 has its old words.

**How a judge can tell.** A request has its epoch in its CSeq. A response or an ACK has no such number:

| Sign | Why it fails |
|---|---|
| The SDP version | An heir rightly repeats a saved 200 as it was stored. Most replies have no SDP. |
| An ACK's CSeq | An heir rightly acknowledges a 200 to the old owner's INVITE. |
| The servers' traces | The lost server's are lost with it. |

So the owner adds `Owner-Epoch` to each, for 16 bytes, at the one place where a call's messages leave. The lab's judge counts a reply whose epoch had been taken over. The history's checker knows no claims, and counts any message that follows a later epoch's to any end of its call. Both leave out a leg that has joined another call, as they do for requests.

**Why the first script had to change.** It passed only if the caller got a 200 on its first connection, and that 200 either had the new epoch's SDP or came before the callee's re-INVITE. No sound system can do either:

- The script lifts the loss only once the callee's BYE has been answered, which takes an owner. No re-INVITE can follow that BYE. So the re-INVITE comes before anything reaches the caller.
- The old 200 is in the connection's stream. Other text at its offsets would protect two texts with one TLS record number, and could be spliced with segments that are still on their way.
- Its caller neither reconnects nor listens, so there is no other way to it.

After a reset it therefore ended in "trouble: the caller got no 200". The script now has the caller send a keep-alive, as a phone does. Any 200 is judged exactly as before. A reset without one passes only outside the control, and only if the phone can register again and ring.

**Test.** `TestNoReplyOfALostOwnerFollowsTheClaim` and `test/repro/old-reply-reaches-an-end-after-the-claim`.
