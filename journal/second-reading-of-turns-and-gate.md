# A second reading of the turns and the gate

A model that wrote none of the code under review read the changes since 5cdc119e for safety, read every change to an existing test, judge and promise, and ran the outside check.

## What it found

| Fault | Cause | Now |
|---|---|---|
| An adopted TCP or TLS connection that stayed quiet was lost if its heir was killed next (P5). It could also acknowledge bytes that no mark had. | Linux derives a socket's priority from its DSCP. Since 52007f8e the DSCP was set just after the priority by which the gate holds back resets and ACKs, and erased it until the next mark. The tests ran without a DSCP, and so erased nothing. | The order is reversed, and the transport's tests have a node's DSCP. `TestAKilledHeirsKernelResetsNothing` failed before. |
| An SRTP index could be used twice. | Since 1e2ee80e, the report that first shows a late caller opens its anchor before the save. The same report can bring a grant of indexes, which an heir would then grant again. It needs an end that has had four SSRCs before its first sign, and was never seen on real nodes. | A step that grants anything is saved first. `TestALateSignOpensNoAnchorBeforeItsGrantIsSaved` failed before. |
| The relay logged a panic (P13), and lost one packet of music. | An anchor gets its order and its cue under two holds of its lock. A frame that fell in between divided by a length of 0. That code is as in b9838188. The audit showed it. | A player without a cue plays nothing. `TestAPlayerThatIsNotYetCuedPlaysNothing` failed before. |
| The audit stood still for up to 160 s after a second fault. | It waits until each server has an address again, and `flap_window` now keeps those with their heirs for 3 minutes. | The audit's servers set `1s`, as the manual says for a switch that freezes nothing. The first run below had the default. The lab still has it. |

## What it suspected in vain

All but the last of these rest on reading alone.

| Suspicion | Why not |
|---|---|
| A stale notice extends the gate. | Its slot is absolute, and ends before the deadline. The timeout alone opens nothing. |
| Another program, or a packet from outside, renews it. | A notice needs a priority that takes `CAP_NET_ADMIN` or `CAP_NET_RAW`. The second is new, but it can forge any packet anyway. No stamp or restriction has that value. |
| A false receipt | If the kernel lacks memory, the gate shuts early. Only a loan's first notice would fail open, until its next renewal and within the server's own lease. |
| A forgotten stall lets two servers send. | It changes only the length that is asked for. |
| Reads that wait for a group are stale. | They only begin their round later. |
| A reused buffer is still referenced. | The decoder copies every string, and the room for a step's anchors goes back after its last use. The history's lists are only appended to. |
| A keep-alive's mark lets a TLS record number be reused. | The record still waits for its mark. |
| A witness misses a note. | `Recall` files what waits first, and a stream that is out of step takes two turns and skips none. |
| A renumbered request reuses a CSeq. | It goes back to the queue, and gets its number like any other. |
| Something new passes between nodes below level 4. | Brief notes, `Woke`, `Unreceived`, `Pauses` and `Parting` are all behind it. The holder alone chooses standbys, and a call's owner stores where it is filed. |
| Gathering delays phones that ping every 100 ms. | In one pair of runs, their first response took 92 ms in the median and 229 ms at the 90th percentile, against 84 and 217 ms without gathering. |

## Changed tests, judges and promises

| Change | Verdict |
|---|---|
| The test of a last holder's overtaken packet gained a case for the heir, and with it four crossings of talk before the stall. | **The first case had changed too.** It is back as it was, and passes. |
| The simulation's judge allows a doubt if an election was under way at a hang-up, or a slow hop began within 0.6 s of it. That closed seed 8140015328. | **Looser, and right.** A slow hop adds at most 0.35 s to the time in which a fault may take the witness. A BYE whose save was lost leaves no evidence, and the true length must still be within the doubt. The other three seeds of that bug are replayed in CI. |
| A relay is swamped after 5 s, where it was after 1.5 s. | The behaviour changed, and the manual says so. The test now holds both sides of the threshold. |
| The planted panic is in `AnchorsIn`, and no longer in `Anchors`. | As strict. A step now calls that one. |
| `TestARouterMayFragmentADatagram` | Stricter, since it reads a real site's socket. |
| The tests of witnesses and replays | Stricter. They run at both levels and with both forms. |
| The registrar's tests of shared ports | Stricter. They count the inquiries that they used to discard. |
| test/interop sets `flap_window: 1s`. | As strict. That is the behaviour which those tests had. |
| S3 without keys is accepted. | That is the feature. A key without its secret is still refused, and now tested. |
| The test of a shared anchor's backlog sets a time where it set a flag. | As strict. Its steps are the same. |
| The test of a search in pieces is gone. | So are the pieces. The new search is compared with the plain pattern. |
| `DiskHangs` uses the product's threshold. | As strict. It only tells a test when to begin. |
| The simulation fails on a repeated probe. The ledger's and the ports' tests check more. | Stricter. |
| The lab puts a phone's second flow in another site if addresses are fixed. | No earlier scenario has both. |
| docs/promises.md | No limit or exception has grown. |

## The proofs

| Limit | Verdict |
|---|---|
| [Four of five that start behind a force](bugs/store-four-of-five-serve-behind-force.md) | **Holds**, given P1. The only safe rule waits for a person after any power cut that kills a member. Its script is still expected to fail. |
| [An emergency call without any disk](emergency-without-the-store.md#when-no-place-is-left-for-the-record) | **Holds if no disk at all takes a write.** The README's wording is a little wider: a member that is no server may have a working disk while the store takes no writes, and that disk is not used. |
| [A cut of only our audio to a carrier](cut-from-one-carrier.md#only-our-audio) | **Holds** for a carrier that reports nothing. A server that starts during the cut also misses it with one that does, as that page says. |

## The outside check

The promises are P1 to P13, and [the audit's rules](../audit/README.md#rules) cover each. Each audit had two sites 20 ms apart, five members, TLS, SRTP and the services, at 4 calls a second with surges of 1,000. All of it ran on five cores of a busy machine. No run was repeated.

| Build | Run | Result |
|---|---|---|
| c4709801 | Audit, seed 190089534, 15 faults, 2,838 calls, beside the reader's own builds | **Failed**, with the panic above. No call was lost. The rest is below. |
| 73d59be9 | Audit, seed 275144697, 20 faults, 2,105 calls | **Failed** twice, as below. Owners, records, bills, connections and SRTP were right. The worst silence was 1.8 s, or 2.2 s in a mix and 100 ms in a drain. |
| a4fc44d7 | A roll from b9838188 and back, seed 3026, 600 calls at once, 6,000 phones | **Failed** for one end, as below. No call was lost, and every bill was right. |
| 81b256dc | test/upgrade: a roll, the finish and a crash after it; and a crash at each step of a roll and back | Both passed, with silences of up to 203 ms. |
| 61e86078 | Audit, seed 3056126885, 30 faults with the restarts of a new secret, 1,937 calls | **Failed** at one moment, as below. Every other promise was kept, no connection broke, and the worst silence was 619 ms. |

**The first audit.** Two bills were 2.8 and 0.6 s long because the recorder sent those BYEs that late, and each record ends within 1 ms of its BYE. A third was 2.2 s short within its doubt, after the store had lost its leader for a second and a server had been replaced, all without a fault.
Two browsers waited up to 2.9 s for audio, and a lamp lagged, in 5 s in which requests on every transport took up to 1.9 s. Gaps of up to 263 ms, a queue's wrong wait and 12 of 15 needless re-INVITEs fell on calls in a surge in which the recorder stalled for up to 1 s. One drain left 204 ms. Builds on the same cores are the likely cause of these, which is not proved.

**The second audit.** Ten ends had gaps of 201 to 208 ms at one moment of a surge, where the limit is 200 ms. The [last reading](second-reading-level-4.md#the-outside-check) saw the same. The recorder had not stalled and no log says anything, so the cause is not known.
And one phone got two re-INVITEs for one lost server (P7). Its owner was cut off from the phones and had asked it by re-INVITE. A copy arrived once the address had moved, and the heir then made its own. The CSeqs rose, and the call went on. Both are open.

**The third audit.** While one node was restarting after its drain, the leases of all three other servers lapsed, for 40 to 180 ms. That left 35 gaps of 200 to 237 ms, or up to 398 ms in a mix, against a drain's limit of 200 ms. The recorder had not stalled. Why the renewals were late is not known, and this is open too.

**The roll.** One phone with SRTP heard nothing for 241 ms just after it had resumed from a hold. That counts against a drain which had moved everything 7 s earlier. Its anchor had its fourth holder, and had been sending nothing, so it probably waited for the save of a grant. Set-ups took up to 0.9 s in that run. The nodes' logs were not kept.
