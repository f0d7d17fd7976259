# A second reading of the tests and judges that changed after 68e2c920

A model that wrote none of these changes read them, up to 46dbfd8b. It asked of each whether the old test was wrong, and whether the new one is as strict.
The verdicts come from reading. No lab scenario was run again, and the lab's network and harness were not read. No existing scenario and no mutant had changed.

## Tightened

| Change | Verdict | What was done |
|---|---|---|
| 020e4ede: in the simulation, a caller of higher priority is ahead only if it had joined before the offer could be decided. | The old rule was wrong, since a caller can join while an offer is being saved. The new one set no limit on that time. | Without a fault or a rough network, the time is at most 250 ms and 16 round trips between sites. No seed broke this, and no wrong dispatcher was built to try it. |
| 020e4ede: `queue-overflow` left the stories that are struck at every step. | It saves time, but no script passed `-queues`, so only two stories were ever struck. | `scripts/slow` passes it. |
| `scripts/slow` defined `part_phones` twice. | The second definition ran the tests without `scripts/with-browsers`. | It is deleted. |
| 14c22493: the latch's implausible IPv6 address became a private one. | A global address may now be sent to, so the old row was wrong. But the table then had no other IPv6 row. | It has global, link-local, multicast, loopback and unspecified ones. |

## Looser, with reason

| Change | Verdict |
|---|---|
| 9d8859ad and 59fbe729: a holding end may have a doubt once two copies of its BYE were lost. | Its third copy looks like the first of a slower timer. Only the doubt is permitted: the bill is held to the same bounds, and the story's limit fell from 1 s to 0.1 s. |
| e91870d4 and 3003c42f: an anchor that missed the first packet of a caller with early media does not date its answer. | The old judge demanded what gave a bill 6.6 s too long in the lab. The true length must still lie within the doubt. |
| 020e4ede: the lab's 250 ms for a passed caller holds only until the run's end. | This followed a failure, and how late an offer comes in the final hang-up is now judged by nothing. The delay of offers already had that bound. Order is what is promised, and the new rule judges it throughout, with a doctored trace to show that. |
| c2b3af94: a browser's silence counts only after its handshake. | It applies only to a browser without keys, so no takeover gains from it. |
| Any fault may explain a gap in a mixed call. | A mixer may be on any server, and the gap's limit stands. A gap that the fault of an uninvolved server caused would have passed, so now only a fault that touches one of the mix's calls or their anchors explains it. |
| A recording need not hold packets from outside its time. | The file's own start and end are still judged against the call's. |

## As strict as before

| Change | Verdict |
|---|---|
| 1444d213: the expiry test waits for every member's chunk. | It had assumed that a write reaches all members. It gains an assertion and loses none. |
| f0ae1d08: slow writes | The half that needed a prompt leader runs on the virtual clock, with five cases for one. A dead leader is still tried on real members. The urgent write's test now reports all three stopped members, as a cluster would; it no longer covers lost followers that nobody reports. |
| 5ed721ef: a test's phone skips 100 Trying. | The message that follows must still be the wanted one. |
| 258c6456: a transfer fails by G.729. | PCMU and PCMA are now converted, and the assertions are the same. |
| The tests of SRTP's witnesses | They replay five packets more, and the test of the open bug has joined them. |
| The alert's test of connections, and the count of overheard audio | One has moved to `base/webhook`. The other has a figure of its own, which must be zero. |

## Removed

The queue seeds skipped a seed whose first failure was a needless doubt on a leg (54d6dad2). The pattern did not ask whether the callee rang through a fault, and it hid the seed's later bills.
Of four seeds in 1,200 that it matched, one had [another cause](bugs/wrong-bills-in-rare-seeds.md#the-last-five-seeds).
