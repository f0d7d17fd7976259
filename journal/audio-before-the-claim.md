# Audio before the claim

## Problem

The first takeover listed a lost server's calls, claimed each, decoded it and only then reopened its anchors. The lab's phase times showed where that went:
after the fence, the list took 4 ms and the claims 11 to 36 ms more with 30 calls. With 700, a benchmark of the store alone gave 17 ms and 40 to 44 ms. etcd applies
writes one after another, so batching gained under 10%. On a machine with no idle core the claims landed 480 ms after the fault, and the adopters' loops then needed up to 900 ms more.

## Options

| Option | Effect | Verdict |
|---|---|---|
| One put for each claim, in place of two puts and a delete | Claims in 20 ms, measured in the store's benchmark | Halves the step but keeps it, and needs another way to list a server's calls. |
| Read the calls ahead while the lease runs out | Hides the list, not the claim | Not built. A false suspicion becomes a burst of reads. |
| Name heirs in advance, and start audio before the fence | Would also hide the fence's write, about 5 ms | Not built. It was meant to avoid the election, which [no longer adds to the silence](store-election.md), and it needs warm copies that can be stale. |
| **Put the anchors in the ownership record, and reopen them from the list** | Takes the claim and the decoding out of the silence | Chosen. |

## Why it is safe

The list is read after the owner is fenced and quiet, so it is the last that the owner saved, and a hold, transfer or end is saved before it takes effect. The anchors are reopened under the
call's *present* epoch, not the next: two survivors that disagree about the plan then install the same thing, and whoever wins the claim installs a newer epoch that holders
prefer. Using the next epoch would have let a loser's late order overwrite a winner's hold.

The cost is a larger ownership record. With fixed addresses there is no gain, since an end must first be told of its new anchor.

## Result

With 3 servers and about 30 calls on the lost one, the worst silence was 200 and 232 ms in two runs before, and 182 in one run after, in which the claims landed at 194 ms: after the audio was back.
Those are single runs on a busy machine. The change is in `baseline`, so the full-size figures have no run without it on the same machine.
