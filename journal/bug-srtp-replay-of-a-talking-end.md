# The SRTP of an end that was talking can be replayed just after a move

**Open.**

**Found by** a model that read the manual against the brief and had written neither. It is what [an earlier fix](bug-srtp-replay-and-ssrc-collision.md) left.

**How it shows.** Somebody who has recorded an end's packets, and sends from its IP address, can have up to 5 minutes of them accepted once more by a new holder. That ends with the end's next packet, usually within 20 ms. Nothing is decrypted.

**Cause.** The holder's position is stored only every 16,384 packets, and when the end falls silent.

**What was tried.** An heir was built that refuses every index which its predecessor may have accepted, that is, up to 16,384 past the stored position. It refused an honest end's next packet in `TestAnHeirRefusesAllThatWasSentUpToTheStoredPosition`, which would be up to 5 minutes of silence and break P1.
It also still accepted this bug's replay, probably by the rule that lets linphone count afresh: a spent index is taken if its timestamp is newer than the stored one. Any bound on indexes would then need one on timestamps too.

Refusing packets whose timestamps are from before the fault would narrow it, but not for ends whose timestamps jump. A holder that accepted only indexes granted ahead, with an heir that refused all of the
last grant, would close it. A grant must then be short enough to lose within the 5 s of a takeover, so each encrypted call would be saved every 2 s or so, and every crash would silence it for that much longer.
It would also stop such a call's audio whenever one save is slow.

Two cheaper ways were thought through, and close nothing. An heir that holds back its first 40 ms, and keeps only what is newest, helps only if the end still talks, which is when the replay already ends. A bound on timestamps that
rises with the holder's clock needs no saves, but fails for ends whose timestamps jump and for clocks that step, and a wrong bound would silence an honest end.

[One outgoing stream](one-stream.md) was expected to end this too, and does not: we can reserve the indexes that we send, but the end chooses its own.

**Test.** `TestNothingOfATalkingEndCanBeReplayedAtAnHeir`, under the build tag `open`.
