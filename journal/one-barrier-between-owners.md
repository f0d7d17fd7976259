# One barrier between owners

No end may get a message of a call's old owner after the claim. The first fix made a takeover ask the holders of the call's ends. Testers then found three ways round it:
[an end that has left](bugs/takeover-old-reply-to-bye-follows-the-claim.md), [a drain](bugs/drain-old-reply-follows-the-claim.md) and [an address that returns](bugs/sites-returning-subnet-sends-lost-owners-reply.md).

The rule is now about what was written, and not about who is in the call. Every message passes `Owner.send`, which notes its address. Before the call has another owner, the holder of each such address says that it has nothing left.
That covers UDP too, since an order can wait in a link or a slow loop. `model/delivery.pml` shows that each part of the rule is needed.

| Question | Options | Choice |
|---|---|---|
| Which holders does an heir ask? | All of them, which needs no new field. Or those that the stored call names. | The stored ones. With all, any slow holder would hold up every claim, and a lost site would cost thousands of questions. |
| Who asks in a handover? | The heir, as after a loss. Or the old owner, before it lets go. | The old owner. The call would else have no owner for a round trip, and for 4 s if a phone is out of reach. Its question also follows its messages, which an heir's would not. |
| What does an address do that was out of reach? | Reset each connection whose checkpoint skipped a holder. Or only after a time in which no server could serve it. | The second. The first would also reset most phones in calls when an heir dies before it has adopted them. |

**Cost.** A handover takes one more question and answer for each of the call's addresses, during which the call runs as before. A drain waits for a phone that is out of reach. At first [it reset that after 4 s](bugs/outage-cut-resets-carriers-connection.md), as a takeover does.
A save has a few more bytes once an end has left. A message for a connection at an address that the stored call lacks waits for a save.

**What is left out.** An owner does not wait for a holder to which its link is known to be blocked, since only the next owner can reach that end. An emergency call that the store does not have is claimed from its copy without a question.
