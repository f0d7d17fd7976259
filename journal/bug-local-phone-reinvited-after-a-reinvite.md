# A phone that is local to the heir gets a re-INVITE, if one was under way at the fault

**Open.**

**Found by** the lab, in a run of 200 random faults at c6e706a.

**How it showed.** Three phones got a re-INVITE from an heir that already held their addresses. Their calls went on, and the lab counted the three as needless.

**Cause.** The trace shows that each had accepted a re-INVITE of the old owner within 65 ms of the fault. The owner probably could not save the answers, so the heir found an open offer and made it again. Two of the phones first answered the heir with 500, which fits an exchange that was still open.
The path in the heir's code was not traced.

**What was tried.** No fix was built. An heir that cannot know an offer's answer may well need this re-INVITE. The lab's judge allows for no such case, and was left as it is.

**Test.** `stayline lab run scenarios/random-faults.yaml --seed 137763 --random-faults 200`. It has shown once.
