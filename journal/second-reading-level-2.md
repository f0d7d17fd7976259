# A second reading of the tests that changed with level 2

A fault test may be replaced only by one as strict, and somebody who did not write the change checks that. A model that had written none of it read the changes to tests, judges, scenarios, repro scripts and mutants from 80de31e to 1e17c1ba.
It read the removed and changed lines, and only some of the new tests. It ran no lab scenario and no repro script.

## Changed tests and judges

| Change | Verdict |
|---|---|
| Three tests of an heir's CANCEL were moved below level 2 | **Weaker, and it hid a bug.** At level 2 an heir waited for a provisional response before its CANCEL, so a callee that ignores copies of its INVITE rang on after the caller had hung up. That is fixed, and two of the tests run at both levels. The third needs a CANCEL that overtakes every INVITE, and stays below. |
| The simulation dates each direction of a cut by itself | **Weaker than its reason needs.** A deafness that runs into a muteness is two cuts, but the reverse is one. That half is restored. |
| A holding phone on TCP that goes without a BYE is billed with a doubt | Weaker than at 80de31e, and accepted. The pulses that dated it came after fcf2955, and [keep-alives](stalled-connections.md) cover more ends. |
| A transfer may fail in an outage of 32 s | Looser, and accepted by the proof below. The excuse needs an outage that begins before the confirmation could be saved. A new test has transfers made after 20 s. |
| The bills' judge counts a 491, and a 200 that is read late | As strict. Neither lets a bill pass the end's true leaving. |
| `fedUntil`, `onlyEarly` and `withCluster` in that judge, and a retrieval's record in the lab's | They concern only the new kinds of call. |
| The lab expects no re-INVITE for a caller whom the heir answered | As strict. Such a call used to be dropped. |
| The mutant "200 OK goes before its write" has another test | As strict. It was run, and is caught for a lost call. |
| The hook's test no longer wants a restart at a lapse | As strict, with the leash's new test. A node always sets the leash. |
| `TestMessageToALostOwner…` runs without standbys | Narrower. That is still a real setting, and with standbys its story cannot happen. |
| The first election's test, and that of a stream of urgent writes | The first has a tighter successor on the real code. The second tested a shared queue, which is gone. |
| Two repro scripts wait 7 s for an emergency call, or press 1 | They follow [the prompt](bugs/calls-pickup-dials-emergency.md), which delays such a call by 5 s. The deleted case of a pickup that cannot work is in `choice_test.go`. |
| The audit takes the kernel's time for a packet of audio | As strict. It leaves out only the delay of the audit's own reader. |
| A first lease may take 4 s, and the lab waits for moves of over 5 s | The first follows the product, and the second concerns only a new scenario. |
| `TestBillWhoseBoundsLeaveNoRoomForErrorHasADoubt` is deleted | It went with a rule that gave doubts without a fault. The judge's limit is unchanged. |

## The proofs

**[Transfers](bugs/late-transfer-of-a-lenient-phone.md): it holds.** The cluster cannot tell a strict phone that had its 202 from a lenient one that had none, so it must fail the transfers of both.
The window of 0.3 s is for a phone that takes NOTIFYs. For one that asked for none it is the first 4 s.

**[SRTP](bugs/srtp-replay-of-a-talking-end.md): it holds for what it states,** which is whatever was accepted after the holder's last message to a survivor. A note sent ahead of its packet would make that less than the present 3 ms.
It does not cover lost witnesses, which the manual had as a caveat. That was [a bug of its own](bugs/srtp-replay-without-witnesses.md).

**The first of the [known errors](../docs/reference/call-records.md#known-errors) has no proof.** It is [an open bug](bugs/lost-bye-billed-long.md) too.

## Bugs that were closed

Each has a change to the product. Three have thin evidence at the size at which they showed:

- [Stale audio between far sites](bugs/far-sites-stale-audio.md) did not show at a small size before its fix, and the full scenario has not run since.
- [The bystander's reconnection](bugs/slow-disks-reconnect-a-bystander.md) had six clean runs, which chance gives one time in six.
- [The missed re-INVITE](bugs/slow-move-misses-a-reinvite.md) had one run before and one after, with fewer phones.

## Did bills get worse?

These are the simulation's seeds from 21000000 on: 5,000 usual ones and 1,000 harsh ones, in one run each. fcf2955 does not count its bills, so it is not compared.

| Build | Usual: bills, off by over 1 s, with a doubt | Harsh |
|---|---|---|
| 80de31e | 26,270; 59; 269 | 5,028; 317; 425 |
| 195e4b7d, with ringing calls dropped as before | 26,316; 58; 389 | 5,108; 335; 455 |
| 195e4b7d | 29,760; 103; 583 | 5,430; 365; 505 |

My first guess from the last row was that they had. The middle row shows that the further errors come with the calls that now ring on. Doubts did become more frequent.
The harsh runs of the first and last rows failed. In the last, seed 21000470 dropped a ringing call, and all of those seeds pass at 7e2b25b3.

## Taking the fixes out

| Taken out | Result |
|---|---|
| Backups in a site that is set aside, their detour, a roster's departure and its single write | Caught |
| The hook's wait for the lease and its rest through a lapse; the leash's stop and its resumption | Caught |
| A permit's lapse, its refusal, and the delayed confirmation of a hold | Caught |
| SRTP notes, the second witness, the end of the wait, the order of notes at a witness and at an heir, and a note's coding | Caught |
| The wait for a witness's answer | **Not caught.** `TestAReplayWaitsForAWitnessThatAnswersLate` now does. |
| The collector's calm after a fence, and its bound | Caught |
| The collector's heed of that calm | **Not caught.** Its test now asks whether a collection is due. |
| The departure in the write that gives an address away | Caught by a new test in the holder |
| The heartbeat's unsaved hang-up, the stretched lease, a connection's hold-up, and the late transfer's withdrawal | Caught |

## Duplicates and wording

The sweep of every step was written three times, and is now one function. The other pairs that were looked at are imports and tables. One sentence of `docs/performance.md` told a history, and is rewritten.
