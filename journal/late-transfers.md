# A transfer whose 202 was lost in a long outage

**Problem.** In harsh seed 778000267 an attended transfer was made 42 s after its REFER, which the phone had long given up.

**A wrong guess** was that an heir had lost the guard against late REFERs, since that was not stored. The trace shows no takeover of that call. Its owner sent the 202 at once, to the server that held the phone's address, and that died in the same millisecond.

Each option was run on that seed, and with an outage of 40 s at each middle step of a blind and an attended transfer: 16 stories, half of them over TCP.

| Option | The seed | Transfers that failed though the phone had its 202 |
|---|---|---|
| Store the REFER's time, and have an heir fail the transfer after 32 s | Fails | 32 |
| Wait for the phone's answer to the first NOTIFY, and fail on 481 or on a new connection | Passes | Over 30, since any phone may reconnect in such an outage |
| The same, but fail only on 481 | Passes | 0 |

A server that dies just before it sends a 202 leaves the same state as one that dies just after. So only the phone can know, and the last option asks it. The old guard stays for a 202 that is known to have left late.

**The lab's phone** answered 200 to any NOTIFY. It now gives 481 once its REFER has had neither a response nor a NOTIFY for 32 s, as RFC 6665 asks. With that change alone the seed still fails. The judge is unchanged.

**What is left.** A phone that accepts a NOTIFY for a REFER that it has given up, or that asked for none, still has its transfer made.

**A second reading** left real phones' REFERs unanswered over UDP, and sent a NOTIFY 42 s later. baresip gave 481, as the lab's phone does. linphone gave 200, as the lab's phone did before. So the lab's phone is now kinder than linphone, the fix does not reach linphone, and that was [a bug](bugs/late-transfer-of-a-lenient-phone.md).

**Since then** a transfer fails whatever the phone answers after 32 s, and the lab's phone accepts any NOTIFY again. That bug's entry has the reasons and the tests.
