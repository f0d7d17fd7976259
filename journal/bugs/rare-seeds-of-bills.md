# Two fresh seeds fail after the work on bills

**Open.** Found by 30,800 fresh seeds from 70700000. None had a bill outside its doubt.

| Seed | What happens | What was tried |
|---|---|---|
| Harsh 70700604 | A talking phone hangs up in an outage, and its connection holds the BYE until that ends. The bill is right, with a doubt of 24 s, where the judge wants none. | Nothing tells this from [a first mute](bills-first-mute-in-outage-short-without-doubt.md), which must have the doubt. The holder knows whether it owed that connection an ACK, which would explain the wait, but does not tell the call. |
| Silent 70700842 | The second copy of a probe waits for its save through an outage of 40 s. The phone has forgotten the transaction, and refuses its CSeq. The call goes on. | Only read. |

**Test.** `TestRareSeedsOfBillsThatStillFail` in `internal/sim`.
