# Some rare seeds still fail

**Open.** At 999200e1, 30,000 usual seeds from 9280000000 passed, as did 3,000 of drains and 3,000 silent ones. Of 6,000 recorded and 6,000 harsh ones, six failed, and two of those are fixed. At 66888298, one of 30,000 usual seeds from 9290000000 failed.

| Seed | What happens |
|---|---|
| 9290011825 | A phone hangs up after a transfer, and gets the BYE with the highest CSeq that clears a stray dialog. A re-INVITE with a lower CSeq follows 0.1 s later. The phone had left the dialog by then. |
| Harsh 9280005229 | A carrier answers in an outage of 40 s, and gives up. An heir repeats the INVITE, which makes it ring anew, and crashes at once. The next heir has only the old 200, and sends a BYE for that dialog. Nothing cancels the new one. |

Both fail at 5cdc119e too, and were only read. `go test -tags open ./internal/sim -run TestRareSeedsThatStillFail` plays them. Later changes have reordered their events so that they pass, but neither cause is fixed.

## Those that are fixed

In harsh 9280002060 a ring group's second phone answered as a blackout began, and had our BYE 10 s later. Its leg [now has that doubt](answer-before-any-response-is-read-billed-nothing.md).

In recorded 9280004593 and 9280005625 a recording [stopped while a REFER was being saved](centre-recording-lacks-talk-while-refer-is-saved.md).

In recorded 9280003838 a consultation's recording lacked 3.5 s, and in 9280005606 it lacked several seconds too. A resume is dated by when its step's messages left, which the call learns at its next step. If that was the join of an attended transfer, both calls were given the time of the other call's last messages, which was the transfer's 202.
Each now gets its own. The test is `TestAJoinTakesNothingFromAConsultationsRecording`.
