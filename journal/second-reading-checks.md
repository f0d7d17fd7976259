# Second reading of changed checks

A model that had written none of them judged whether each is as strict as what it replaced, and mended those that were not.

## The audit

The first four are the [checks that were wrong](audit-format-2.md#checks-that-were-wrong) which only their author had read.

| Change | Verdict |
|---|---|
| An address may return within a second if its holder's drain began up to 1 s before | Right. It allows one change of holder. If the drained server then sends SIP, or audio for over 1 s, the rule still breaks. |
| A packet under the key of a refused offer counts as silence | Right while the offer is the last, since the rules on silence then apply. But the key was excused for the rest of the call. **Mended**: it lapses 1 s after a later offer is taken. |
| A cut from the phones need not be named if the server held no address | The reason is right, and the change was **weaker** in two ways. It also left out the rule on whole audio, and it took a missing status for an empty server. **Both are mended**, each with a made-up history that breaks the rule. |
| Packets that fall in the recorder's own stalls are not counted as lost | Right. It takes off only the measured time, and nothing in a run without stalls. |
| `check/connections.go` since c33e5c9 | Stricter. It lost its excuses for CBC ciphers and for two halting phones a loss, and gained none. |

## Scripts, the dial plan and the lab

| Change | Verdict |
|---|---|
| `api-webhook-outage-sets-records-aside` waits until a second member has failed, and no longer until the first one's gauge clears | As strict. Its verdict is the same, and it still shows the bug on c33e5c9, with 5 of 5 records set aside. |
| `operator-runbook-replacement-fails-doctor` takes the members from `members list` in its first case | Right, since the fix was to that step of the runbook. That case now equals its control. The second, which tests the fix to `doctor`, is unchanged. |
| `trunks-ack-misses-gateways-hop` ignores a reset of its connection | Slightly **weaker**: it also hid a reset before the BYE, which the verdict never asked for. **Mended**: it wants the ACK and the BYE, and passes with and without `--control`. |
| `trunks-fixed-takeover-from-unregistered-address` no longer raises an error for a request before the first REGISTER | As strict. The carrier refuses such a request, and the verdict is the same. |
| `routing/fraud_test.go`: a national prefix after the country code is refused, where it was taken off | Stricter |
| The same file: `9115550123` is refused only on a trunk with national numbers | Right. Behind the country code the carrier does not read 911, and a new test pins all three formats. The table of barred numbers lacked the format `e164`, and now has it. |
| The lab stays 2 s after its last call | As strict. It still ends at the scenario's `settle_s`, and what happens in those 2 s is judged too. |

## Tests that changed with the last fixes

Every removed or altered line since 1bec263 was read. Tests that only moved, or follow a new signature, are left out.

| Change | Verdict |
|---|---|
| `TestEmergencyCallKeepsASlowHostWhileItTriesTheNext` no longer wants 503 from a host that lives | Right: that was the bug. The test of a dead host, which took its place, had dropped the record's cause and bill. **Mended.** |
| The tests of open bugs in the ledger's room, digits, busy connections and copied flaws | They now run by default, with the same assertions or more. |
| `TestAFencedBackupIsNeitherWaitedForNorAsked` became two tests | Right. A mark now waits until the store no longer names the fenced backup, since an heir may ask that. Both still want a replaced backup's marks left unused. |
| An address's home may be one of its backups, but not the first | Right, with three backups |
| `TestAfterAnyLifeOnlyTheTrueHistoryStarts`: an old disk that ran alone gains 2^19 terms, and not 100 times 2^20 | Fewer inputs, and right. Only a force reaches a later era, and a force must stand, which a new test checks. |
| The lab's judge lets a bill run on after a transfer that its phone gave up | **Weaker**, and right. The bill still may not pass the time at which the last end left, and two doctored runs show that. |
| The simulation's judge: which faults excuse a bill, a call that fails and a ring-back | Stricter in each, and three more stories have their bills judged. |
| The same judge sets no least bill for a callee that was never bridged | **Weaker**, and right. In 2,000 seeds it applied to 233 callees, and the cluster had cleared each. By their stories, 231 had lost the race of a ring group. |
| The same judge allows a failed transfer whose REFER lay through an outage of 32 s | **Weaker**, and right: its phone has given it up. |
| `history/check.py` takes `"legs": null` from the webhook for the API's `[]` | **Weaker**: it hid a real difference. **Mended**: the check is strict again. |
| Three tests of bills had a silent end go without a BYE in a fault. It now sends one, whose first copies are lost. The judge lets such an end without a BYE be billed to its last message. | **Weaker** for an end that vanishes in a fault, which may now be billed up to one probe's interval short. It is right: the cluster gets the same from one that vanished before the fault, which the old rule billed too long. |
| The simulation's anchor does not count as served just after a gap in what it heard | Slightly **weaker**, by 200 ms after a gap, and right for a machine that was frozen |
| The lab's judge accepts an old epoch's request on a connection, within 1 s of its adoption from a holder that was fenced before the claim | **Weaker**, and needed, since a stream cannot take back half a message. It never applies behind a newer request, and five doctored runs bound it. The judge cannot see whether the old holder had really begun that write. |
| The scripted ends give 481 to one OPTIONS with a wrong tag | Right. It is that one tag, and any other is still a fault. |
| The pickup's stand-in has its own copy of the rule; more cases for spreadsheets, the order of requests and tenants' marks | Stricter |
| `TestADiskIsForcedOnlyAtItsOwnEndpoint` lets its member catch up before the force | As strict. The assertions are the same. |

## The audit's rule on connections

The audit excused a broken connection whenever two servers were lost together. That fitted one backup an address, and was too lax with three. It now takes the loss of four, and a made-up history with three breaks the rule.
Two runs of 3 minutes, on five servers and on four, kept the stricter rule through cascades, outages, cuts and broken drains.
