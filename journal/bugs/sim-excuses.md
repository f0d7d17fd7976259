# The simulation's judge had gained excuses as seeds failed

**Found by** a model that read the checks and had written none of them.

**How it showed.** Seeds passed that broke a promise. **The cause** was that a failing seed had often been met with an excuse. **The fix** was to take out or narrow each excuse without a proof, and to
[mend what then failed](bills-in-a-run-of-faults.md). **The test** is the seeds themselves, and **the cost** is that of those fixes.

## Taken out or narrowed

| It was | Now | What then failed |
|---|---|---|
| A probe could trail the BYE from another address. | Gone | [A request that overtakes](sim-request-overtaken.md) |
| Any fault on any node, even an election or a drain, excused a short bill. | Only one that struck the end's addresses, its call's owner or the majority. Others can only prolong that. | Nothing by itself |
| A BYE was no evidence for 4.5 s after any move of its address. | Only after a refusal, a fixed address's return, or 0.4 s without a holder | Short bills after drains |
| A callee could be billed from as late as our ACK. | From the first 200 that a surviving server read | One seed in 120 |
| An end that we cleared in a fault could be billed to the fault's start. | Its anchor counts, as for any other. | Nothing |
| A caller's start was in doubt if a fault came within 850 ms. | Within a round trip and 100 ms, unless the ACK was lost or the store was slow | The ACK's late save |
| An anchor's report counted only after 600 ms of unbroken service (harsh 8801546). | After 200 ms, unless a write was in fact slow then | Harsh 20313657, for which the judge was wrong: it had always counted a freeze as service. |
| A mute excused the bill of an end whose BYE was lost without any fault (drains 8901404). | Gone | That bill |
| A mute just before a fault excused the bill even after a probe was answered. | Only before | Nothing |
| A failed transfer could ring the transferor back after any fault or in any rough run. | Only if its 200 to the NOTIFY was lost, or a fault struck it before that could be saved | Nothing |
| A call could fail to ring or be answered in any rough run, or after any earlier fault. | Only if a fault or its recovery came between its INVITE and the failure | A pickup got 488 when neither end made an offer. |
| Three stories did not judge their bills. | They do. The judge knows of legs that change calls, and of the operator's hang-up. | Nothing |

## What stays, and why

"The same" means that the cluster gets the same packets at the same times in two runs which need different results. No system can then be right in both, and time in doubt is not billed.

| Excuse | Proof |
|---|---|
| A call that is not saved fails during a fault or its recovery. | The specification: "Calls still ringing may be dropped", and "During a takeover, new calls may be refused with 503". |
| A hunt group rings out, or a pickup finds nothing, in a rough run. | The story's group gives each member 1 s, which the model's delays can use up. The pickup comes 200 ms after the ringing, and word of that can take 600. Each is excused only with that result. |
| An end times out in an outage. That covers a callee whose 200 was being saved as the outage began (harsh 9016408), or whose ACK waited for a caller's lost answer (harsh 9036199). | The specification keeps a call "if a store majority and one server survive", and lets no server send without one. In both seeds there was none for 30 s or more. An ACK before the save would only narrow the window, since an outage can begin as the 200 arrives. It would also leave a carrier billing a dialog that no heir knows. A late answer cannot be sent before the caller has given it. |
| A copy within 3 s of a fault counts as unanswerable. | The specification gives a takeover 5 s. Every other copy needs a reason too. |
| A REFER to a lost fixed address, or on a connection that dies, fails. | No server got it. |
| A transfer's target rings again after a lost fixed address or an outage of 32 s. | Its responses go to the lost address, or it has forgotten the INVITE. The specification lets a ringing call be dropped altogether. |
| A transferor is rung back whose 200 to the NOTIFY was lost or unsaved. | The same as from one that never had the NOTIFY. |
| A hang-up takes 40 s to pass on if no server kept the BYE. | A silent end shows nothing until it is probed. |
| A BYE's CSeq is not judged once the dialog is over. | The end gives 481 whatever the number. |
| A bill leaves out the time from a fault that struck the end until its recovery, but for what a surviving anchor heard. | A BYE's copies are up to 4 s apart, so the first to arrive within 4.5 s of a gap is the same as a late copy of one that was sent at the gap's start. What a lost server had not saved is gone. |
| The last 1.55 s of an anchor's service do not count unless it survived. | A stop is reported within 0.7 s, and saved within 0.85 s more. Until then the store holds the same for an end that has stopped. This bound rests on the design: quicker reports would lower it, though not to zero. |
| A caller is billed from its first surviving sign, if a fault came within one write of its ACK. | The same as from a caller whose 200 was lost. |
| An end that first muted under 2 s before a fault, and had answered no probe, is billed to the mute. | The same as from one that hung up then, and whose BYE was lost until the fault. |
| A bill is 0.5 s off for a lost BYE. | A copy carries no time of first sending. |

The proofs show that some error is unavoidable in each case. They do not show that each window is the narrowest possible: within a fault that struck an end, the judge does not ask whether one particular BYE could have been dated.

## Allowances that became exact rules

A second reader found five changes since 1bec263 weaker than what they replaced. Those for the callee and the REFER were first simply taken out, and 25,000 harsh seeds were run. Each is now a rule with one right result.

**A callee that was never bridged** had no least bill. It now has the least bill of 1bec263: from our ACK until it left, or until the fault that held our BYE back. Nine seeds failed while it was also held to the newer rule that
an anchor's packets count in a fault. In the two that were traced it had lost a ring group's race, and such a leg is billed nothing by the manual. The judge now requires that: a cancelled callee that is never bridged must be billed 0 ms, where the
old judge took anything up to its BYE.

**A holding end that goes without a BYE.** In one run it goes just after its last message. In another it goes 10 s later, as a fault strikes. `TestServersCannotTellWhenASilentEndWentWithoutABye` plays both, for four kinds of
fault, and finds every packet and write the same. The old judge wanted the first bill within 1 s of the earlier time and the second within 1 s of the later, which no system can give. Time in doubt is not billed, so the judge now wants
the last message in both, within 1 s on either side. This also covers the three tests below.

**A REFER that lay through an outage.** Two promises conflict: a transfer is made, and a request that its sender has given up [starts nothing](history-old-refer-carried-out.md). Three seeds failed without the allowance,
and the one that was traced (harsh 31206380) had a phone on TCP that got no answer for 40 s. The allowance took either result for any outage of 30 s. Now the transfer must fail if an outage kept its answer back for 32 s from the REFER's
first reading, and must be made otherwise. That includes one whose owner saved it and died before answering (harsh 31306846): the heir finds the same as if the 202 had left.

**The first packet after a gap** counted only after 200 ms of service, and that of a new anchor at once. Both now count after 5 ms, which is the most that the report and its write take in the model when neither is held up. A slow write or link excuses nothing, as at 1bec263. The 5 ms begin only once an election that is under way is over and the client has tried again, 50 ms later, since the store takes no write until then (harsh 20313657).
If the machine dies sooner, the survivors have the same as from an end that never sent the packet. The old judge was wrong by those 5 ms. The system was wrong by 60 ms, and is [mended](short-bills-in-rare-seeds.md).

A third reader found four places still wider than they need be, and each was narrowed. A lost address no longer adds 4.5 s of trouble once its heir serves it. The stop of a drained server is no fault.
An anchor that outlives an election counts all that it heard in it. An end that went unseen is billed no more than 32 s short.

## Tests that were changed

| Test | Change | Why |
|---|---|---|
| `TestOwnerThatIsLostSoonAfterAnOutageDoesNotMakeABillShorter`, `TestEndThatHoldsThroughATakeoverIsBilledToALaterOutage`, `TestSilentEndThatHangsUpAtAServerWhichIsCutOffAndThenDrainedIsBilledUntilThen` | Each has two cases. If the silent end sends a BYE, whose first copies are lost, the assertion is the old one. If it sends none, as it did at first, the bill must end at its last message, within the same margin. | The second proof above. |
| The scripted ends of `internal/call` | They give 481 to OPTIONS whose tag is their own with an "x", where they reported a fault. | That is [the test of a stack](history-fixed-drain-bills-listener-short.md). Any other wrong tag is still a fault. |
| The judge of a leg's bill | Of two dialogs that one INVITE made, it takes the earlier if only that was given audio. The limits are the same. | In harsh 90201092 a target's 200 waited 31.6 s, and was taken just after the target had given up. The leg rightly billed that dialog, and was held against a second one that was cleared at once. |
| The simulated servers | No two messages are read in the same nanosecond. Nothing overtakes the rest of a handler that a freeze interrupted. | Neither happens on a real one. |
