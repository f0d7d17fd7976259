# The store between two sites

The layout is two sites R = 70 ms apart with two members each, and a tie-breaker Q = 50 ms from both. A majority is one site and the tie-breaker, so a commit takes Q at the leader.
[The first write after a lost leader](store-first-write.md) and [the time-outs](store-timeouts.md) have their own entries.

## What was changed

| Problem | Change |
|---|---|
| A lost packet cost TCP's 200 ms on top of a round trip. | Every connection of the store asks for 20 ms. `ss` shows a time-out of 108 to 140 ms at a round trip of 88, and 290 on connections without it. |
| A leader that carries no calls was given 140 ms and a round trip, though the leases of its whole site had begun to lapse. | Any lapse shortens that to 80 ms. |
| One lost greeting was a false alarm, and doubled the member's patience for seconds. In one run a member then took 350 ms to give up a lost leader. | Raft's own messages count as signs of life too. |
| A read of the ledger waited for the round of confirmation that was under way, and then for its own. So did the root's. | Rounds overlap. |
| A server had four batches in flight. With commits of 120 ms, they left within the first 8 ms, and the next command waited for an answer. | Up to 16, ever further apart. |
| In a cut, a client on the leaderless side tried the leader twice, and then a follower at random, which might be beyond the cut too. | It goes through a member that answers, at the second try. |

These were made together, and the machine was too busy to tell their gains apart.

**A risk in the 80 ms.** During a cut one site has no leader already, so a false alarm at the tie-breaker alone deposes it. We saw one such election, 1.5 s after a cut had healed, at a load of 127. The short wait now needs both logs and the greetings to be silent.

## Results

Four servers and five members ran on 2 cores, so these are upper bounds. Each is one run.

| The leader's site is lost | Elected after, ms | Fenced after | Load of the machine |
|---|---|---|---|
| Before the changes above; 200 calls | 420 to 470 | 733 | About 50 |
| With them; 80 calls | 175 to 230 | 397 | Over 50 |

In both, the first fence was seen 70 to 135 ms after its server's site had a leader, where it had been up to 700. In the second the tie-breaker won the ledger, and handed it on 2 s later.
With a bare majority the longest log has to win, and we take that for the cause.

`TestHalfFailuresBetweenSitesCauseNoRunOfElections` covers a one-way, a lossy and a flapping link, the tie-breaker's loss and a site's return, without delay.
Three runs of 45 s at 1% loss and 10 ms of jitter had no election. Thirty minutes were not run.

## From dialling to ringing

The target is a median of 200 ms. At 1% loss and 10 ms of jitter it was 399 ms before these changes and 434 ms with them, one run each with 60% of phones on TCP or TLS.
That difference is noise: a third run, in which a server was replaced, had 1,316.

[New calls between sites](new-calls-between-sites.md) counts its round trips, and has the designs.
