# Some fresh seeds fail after the work on bills

**Open.** Found by 30,800 fresh seeds from 70700000, and 8,400 from 6660000. None of these had a bill outside its doubt.

| Seed | What happens | What was tried |
|---|---|---|
| Harsh 70700604 | A talking phone hangs up in an outage, and its connection holds the BYE until that ends. The bill is right, with a doubt of 24 s, where the judge wants none. | Nothing tells this from [a first mute](bills-first-mute-in-outage-short-without-doubt.md), which must have the doubt. The holder knows whether it owed that connection an ACK, which would explain the wait, but does not tell the call. That would not tell the two apart either. Later changes have reordered this seed so that it passes. |
| Silent 70700842 | The second copy of a probe waits for its save through an outage of 40 s. The phone has forgotten the transaction, and refuses its CSeq. The call goes on. | Only read. The owner would have to drop a copy that has waited for 32 s, since the call has already given it. |
| 6665593 | A callee without audio answers as it is cancelled. Its 200 to our BYE is lost, and so is that BYE's next copy. The leg has a doubt of 2.1 s, where the judge wants none. | Two lost copies of the BYE look the same, and the leg then lasts 1.5 s. Giving no doubt [hid real faults](answer-before-any-response-is-read-billed-nothing.md). |
| Drains 6660139 | Our BYE to a silent carrier is lost, and its copy comes 1.5 s later. The leg has a doubt of 2.6 s, where the judge wants none. | Only read. A lost 200 to that BYE looks the same. |
| Silent 6660220 | A holding phone accepts a re-INVITE 0.6 s late, in an outage of 30 s, and vanishes. Its call is billed 2.5 s less than the judge thinks could be known, within its doubt. | Only read. |

**Test.** `TestRareSeedsOfBillsThatStillFail` in `internal/sim`.
