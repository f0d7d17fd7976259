# With slow disks, a transfer went on after its phone had given it up

**Fixed.**

**How it showed.** Two of three members take 2 s for a sync. A phone gives its blind transfer up after 15 s and resumes the call. In 3 of 12 lab runs one end was then silent for 6.6 to 7.2 s, and in one of those its call was lost.

**Cause.** The re-INVITE got 200 and changed nothing about the transfer. In a traced run the transferee heard nothing of the transferor for 6.3 s more, until the target's refusal had been saved. Had the target answered, it would have got the call.
Slow disks only made phones give up: a blind transfer took four saves in a row.

**Fix.** A transferor that resumes withdraws its transfer, in the save that its 200 waits for. A blind transfer now takes [three saves](slow-disks-miss-a-reinvite.md): for the 202, the INVITE and the answer. Parking takes two.

- **What resumes.** Any offer or answer that ends a hold does. A phone that never held resumes with a re-INVITE that looks like a session refresh. So that counts only if it keeps the address, key, codecs and Contact, and no refresh is due.
  A mistake leaves the call with the transferor, who is told so.
- **The last save.** The resumption may arrive while the step that makes the transfer is being saved. Nothing of that step has left yet. So the owner drops it, and the call goes back to a copy from just before.
  If the owner dies before the next save, its heir finds the transfer made and carries it out. The transferor has then had no 200.
- **What does not withdraw.** A 481 to a NOTIFY, or the end of the subscription, does not (RFC 3515 §2.4.4). Many phones do that as they hang up on a transfer that they want.

**Options that were not built.** Saving the answer and the transfer one after the other only moves the race to the second save. Making the transfer without that second save would let an heir reconnect a transferor who had been told that it was out.

**What is left.** The save that joins the two calls of an attended transfer also ends one of them, and is not taken back. A transferor that resumes during it gets 487, the NOTIFY with 200 and BYE, and the other two talk.

**In the lab.** Ten runs with the fix lost no call, and their worst silence was 2.4 s. Three of the old build had 1.3, 2.1 and 6.3 s.

**Tests.** `TestATransferorThatResumesKeepsItsCall`, `TestATransferorThatResumesBeforeTheJoinKeepsBothCalls`, `TestABlindTransferTakesThreeSaves` and `test/repro/gray-slow-disks-stall-takeover`.
