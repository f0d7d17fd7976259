# The silence with fixed addresses

## Problem

With fixed addresses the worst silence was 461 and 781 ms. The aim is the round trip (up to 60 in the lab) and 50 more than with floating ones, so about 310.

## Where it went

Each of the worst gaps of a run was laid beside its ends' requests and timestamps from the servers. At Harborline size on 16 or 24 cores, with quiet at about 160 ms:

| Cause | Calls | Worst, ms | What was done |
|---|---|---|---|
| A call answered in the last 250 ms has no ACK saved. Its heir repeated the 200 and waited 250 ms for an ACK that went to the lost address. | About two a takeover | 502, 561 | An end that has lost its anchor gets its re-INVITE at once. |
| A survivor's first write left alone: its address, or one claim. The other claims waited for it, and then behind the saves that other servers' re-INVITEs had caused. | All of that survivor's | Claimed at 215, not 180 | One transaction for all; ringing calls and the address come after it. |
| Every accepted re-INVITE was saved before its ACK, about 1,400 writes among the claims. | All | | That save follows in 250 ms. An heir offers a new anchor whether or not it was made. |
| The end's own re-INVITE went to the lost address, so ours gets 491 and a [new dialog](stranded-reinvites.md) follows. | One or two, in half of the runs | 420 to 496 | Left. It takes a second round trip and a save. |
| The work itself: 800 claims and 1,500 re-INVITEs, and the lab's answers, all on one machine | All | 351 to 404; 561 on 16 busy cores | Left. |

A profile of the 245 ms after quiet on 16 cores has 2,560 ms of the nodes' time and 900 of the lab's, and is flat: audio 530, the call loops 510, applying writes 250 over four members, sending SIP 115.
With 28 calls on the lost server the worst was 261, which is the floating figure and a round trip.

## Result

`bench/silence/run BINARY fixed`, with all audio on 32 cores, alternately under one lab:

| | Worst | p99 |
|---|---|---|
| 816a05c | 460, 499, 503 | 422, 362, 342 |
| 9c7f127 | 385, 523, 422 | 361, 481, 379 |

The worst call is now 24 to 43 ms behind the p99, where it was 38 to 161, but the bulk is no quicker, and the aim is missed. I had expected the single transaction and the spared saves to show in the p99, and they do not.
In the run with 523 the lab itself was 127 ms late. The third run failed on one wrong refusal, whose details were not kept. Another run passed on a carrier's 403, from a trunk that was used at its stand-in address before it had registered there.
Putting the address behind the claims lengthens that window, and 506c656 closes it.

## Not built

| Option | Gain, estimated | Why not |
|---|---|---|
| Send before the claim, by an heir that the fence names | The claim's 20 to 55 ms | A second heir must then skip an epoch, and nobody else may claim while the first lives, not even an older release. |
| Claim by one put, in place, and move the record later | About half of that | An older release would take the call from its living owner. |
| Read and decode the calls while the lease runs out | 10 ms | It is a megabyte of reads for each false suspicion. |
| Repeat a re-INVITE after 200 ms and not 500 | 300 ms under loss | The aim under loss is met, and the copies would reach a carrier just when it is slow. |

Allocating anchors ahead gains nothing: it is a local call, and the re-INVITE leaves in the same turn of the loop.
