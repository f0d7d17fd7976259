# An end that is out of reach in a takeover gets the old owner's request after the claim

**Found by** a model that read the manual against the last release's. It is what [the wait for a claim](old-request-follows-the-claim.md) left.

**How it shows.** The old owner has written a request to an end on TCP or TLS, and the end is out of reach for over 1 s of the takeover. The call is claimed, and the end gets the request when it is back. That is always ahead of the new owner's requests.

**Cause.** The heir must send the same bytes or reset the connection, and the claim waits for their acknowledgement for only 1 s.

**What was tried.** A build let the claim wait for 35 s, which outlasts the connection's own limit of 30 s, and kept the other end's requests for as long. It passed this bug's script. It was then run with an end that was out of reach for 15 s:

| Meanwhile | With a wait of 1 s | With the long wait |
|---|---|---|
| The other end hangs up | Its BYE is answered at once. | Its BYE is answered after 14.2 s, and the call stays bridged until then. |
| The heir is drained | A gap of 0.03 s | A gap of 13.9 s |

The drain's gap was [mended](phones-drain-while-claim-waits.md), but for ends whose SRTP needs a grant. The first row cannot be. Only an owner can answer a hold or a hang-up and cut the audio, and a new owner needs a new epoch. The other end's re-INVITE would wait too, though the specification wants it within seconds.
One phone that had lost power would also keep the lost server in the cluster for 30 s, and no address goes home meanwhile.

Two more were thought through and not built:

- A claim that waits until the other end asks for something makes the bug rarer and does not close it. It has the long wait's other costs.
- A reset of the connection before the claim closes it, and breaks P5 for every phone that misses one second.

**Fix.** A claim now waits for as long as the holder says that a message is undelivered, and the holder resets a connection that has kept a claim waiting for 4 s. So the message either arrives under its own epoch or never.

No design keeps the connection, keeps P3 and has an owner within a bound, since [the bytes cannot be withdrawn](old-request-follows-the-claim.md). A bound is needed: where only the end's TCP is stalled, an end with SRTP has indexes for about 5 s without an owner, and would then fall silent against P1.
Within 4 s the heir's TCP tries three times, where 1 s allowed one, so a single lost segment had been enough for the bug. The 4 s count only while the gate is open and the address has been drawn here, so a slow move resets nothing. At first they also ran while a message waited for a backup, and with slow disks a phone of a healthy server then reconnected.

**Cost.** A phone that has a request outstanding at its call's takeover, and stays out of reach for 4 s more, loses its connection then and not after 30 s. Until then the other end's hold or BYE waits, as do inherited lamps. A message waits for its call's owner for 32 s in place of 5.

**Test.** `TestAMessageThatCountsAsDeliveredCanNoLongerArrive`, `TestACallIsClaimedOnlyOnceItsEndsHaveTheLostOwnersMessages` and `test/repro/old-request-reaches-an-end-late`.

## Two claims that still did not wait

A call that needed a new anchor was claimed at once, and any call was claimed after its holder had said nothing for 4 s. Neither knew that the old owner's last request had arrived.

Now every claim waits for the word of each holder. A call without audio is claimed on the answer itself and not in the next round, so it pays one round trip between two servers. A holder that says nothing has a hung loop or a bad link, and is replaced for that; its heir is then asked.
If it cannot be replaced, the call goes on without an owner for as long. That costs time, where the time limit could cost P3. A fixed address that could not be opened has no connections, and its holder says so.

`TestNoCallIsClaimedWithoutItsHoldersWord` failed for both kinds before.

The reset after 4 s was looked at again, and stays. An heir that went on under the old epoch would break the rule that a takeover raises it. Sealing other text once the peer's ACK has shown that it has none of the old would use a record number twice, since the old text may have been seen on its way.
