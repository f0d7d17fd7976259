# Second reading of the checks that changed with level 1

A model that had written none of them read every test, judge, scenario, script and promise that was changed or removed since fcf2955, and asked whether each is as strict as what it replaced.
Renamings and added `t.Parallel` are left out below. Its own mends have had no second reader. They only add checks or tighten them, but for two fixes to the product that are named as such.

## Weaker, and mended

| Change | Why it was weaker | Mend |
|---|---|---|
| A panic ends only its message or call | No test changed, and so this was the easiest to miss. A panic used to kill a node, which failed the run. A contained one failed only the simulation. | The lab, the audit, the tests with real phones, the commands' clusters and the relay's tests fail if one is logged. A lab run with a planted one failed. The scripts in `test/repro`, the BGP test and the upgrade's tests outside the lab still do not look. |
| The lab's phone gives 481 to a late NOTIFY | It became kinder than linphone, and its seed no longer meets the case. | A story plays the case with both kinds of phone. The lenient one is [an open bug](bugs/late-transfer-of-a-lenient-phone.md). |
| The simulation lets a vanished end be billed to a later fault | It allowed the fault's end, where the manual says its start. It also lowered the bound for short bills. | The bound is the fault's start, and the lower one is as it was. |
| `TestSpareIndexesGoToOneHeirAlone` was removed | A sender that took another anchor's reserve passed every test of `secure` and `stream`. | `TestAReserveGoesToOneHeirAlone` catches it. |
| Three bugs left `test/open` with their lab runs | Nothing ran those seeds any more. | `scripts/slow scenarios` does. |
| The list of promises gave a hook "a limited time" | That cannot be checked. | It has the figures. |

## The judges of bills

All three keep their old bounds, and add that the truth lies within `doubt_ms` and that a witnessed call has none. The lab's and the audit's are simply stricter.
In the simulation each new allowance was taken out, on 3,000 silent seeds from 41000000 and on the usual seeds.

| Allowance | Seeds that need it | Verdict |
|---|---|---|
| A vanished end may be billed to the fault's end | 0 | Removed |
| Its bill may end at an earlier fault | 0 | Removed |
| It may be billed to a fault that lost the answer to our BYE | 1 | Right, since the cluster then gets the same from one that stayed. The manual lacked it. |
| Its bill may end 4.5 s before its last response, on a rough network or a connection | 3, each by under 1.3 s | Right in kind, since a response shows only when its request was made. It is wider than it need be. |
| A fault strikes a callee whose INVITE came from the lost address | 1 | Right. Its 200 goes there. |

**Two of those silent seeds failed with the judge as it was.**

- In 41001805 a bill was 32 s short without a doubt. That was a bug in the product, and [is fixed](bills-from-evidence.md#what-i-got-wrong).
- In 41002867 a holding phone on TCP vanishes just before a takeover, after which it gets no probe for 10 s. Its address then goes home, which in that plan resets its connection, and it is billed until then: 7.7 s too long, within its doubt.
  The judge allowed that for a fault and not for a planned move, and was wrong.

## As strict, or right

| Change | Verdict |
|---|---|
| `.ci/run` and `scripts/test` run jobs side by side | As strict, by reading. Every package, both lists for the race detector, the mutants and the open bugs still run. `-run` and `-skip` split the commands' tests by one pattern, and any job's failure fails the whole. |
| Mutants are first tried on 100 seeds | As strict. They need the same failure. |
| A later incarnation may announce an address that its node lost | Right. It is only gratuitous ARP, only where moves take time, and only while that incarnation is not fenced. |
| The lab tells servers how long a move takes | This changes `site-loss`, whose servers were not told of its 300 ms. It is what the manual asks of an operator. |
| Three scenarios and the audit have firewalls and large messages | Harder, with the same limits |
| A claim waits for delivery | Stricter. It no longer gives up after 1 s. |
| Lamps wait 6 s for a claim, and not 2 s | It follows from that. The lamp of a call that nobody claims is wrong for longer. |
| A carrier's connection outlives a short cut | Narrowed to a carrier that takes no connections. The two tests could not both hold for one that does. |
| The transport's tests of a drain use marks | The assertions are the same. The heir now holds before the giver releases, which is not the real order. `TestADialledConnectionComesStraightBackWithItsAddress` and the lab keep that order. |
| The latch's heir "in the first second" has 4 packets, and not 10 | Right. It asserted the leak, and two new tests forbid that. |
| An end with SRTP keeps its SSRC in a transfer | It is the new design. The heir's test is stricter: no packet may be missing, where 8 could. The test of keystreams now lets a lost holder go on sending. |
| Audio may be aimed at one of our anchors | Right. It passes inside the relay, and only between anchors that name each other. |
| One lossy report replaces nobody | Right. The old case asserted the bug. |
| An heir bills to 39.65 s, and not 39.15 s | Right, since such a stop is now saved at once. |
| The store's tests of forces | Stricter. They draw the clock, and say what the other side must do. |
| Tests of peers and secrets from before fcf2955 were removed | Right. Their code is gone, and the changelog has the upgrade step. |
| `FuzzApply` wants a result or a refusal, and two fakes follow that | As strict |
| The sole founder's image became a limit | The proof holds: both runs give the founder the same disk and no packet. |
| P1 excuses the time of any move, and not only a hook's | Right. No server can shorten it. |

## The last changes

| Change | Verdict |
|---|---|
| A vanished end on a connection may be billed to a planned move | Right for that seed, but **weaker** than it need be: it also covered plans whose connections move. **Mended** to leave those out. |
| A callee's answer may be 1 s late without a doubt, if a move and the network each took a copy of its 200 | The old bounds stand. But P6 does not list this case among those without a doubt. |
| In the lab, a fault's trouble lasts for the time of the move too | Right, since no BYE can arrive before that. The error must still be within the doubt. |
| A cut between sites touches the nodes at both its ends | Right, and only for that new kind of fault |
| `small-slow-moves` has a test of its own | Stricter. The shared one wanted a takeover in a stall that must cause none. The scenario is unchanged. |
| The audit has the machine to itself | As at fcf2955. It had failed beside other tests. |
| The history's checker holds bills to their doubt | Stricter |
| P5 excuses a connection that keeps a claim waiting for 4 s | A new exception, which replaces a breach of P3. [Some bound is needed](bugs/old-request-reaches-an-end-late.md), though that it must be 4 s is not proved. |

## Known issues that left the README

Of 22, one became that limit. Two were only partly fixed, and are listed again with tests that fail.

| Issue | What is left |
|---|---|
| [A BYE in a stalled connection](bugs/history-stalled-holder-billed-long.md) | A silent carrier is billed 3 s too long for a stall of 3 s, without a doubt. That had become an exception to P6, though probes would remove it. |
| [A pickup by `*8`](bugs/calls-pickup-dials-emergency.md) | A late one still calls the service in North America. Elsewhere the product is now fixed. |

Two more, on silent ends that vanish or lose their connection, have the same bill as before and now state their doubt. Each of the other 17 has a test that CI runs. Their fixes were not taken out again to see those tests fail.
For three of them the cause is inferred, since the lab runs that showed them were not repeated: late packets after a lease, a healthy peer that was replaced, and a local phone's second re-INVITE.
