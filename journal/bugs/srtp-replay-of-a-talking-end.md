# The SRTP of an end that was talking could be replayed just after a move

**Found by** a model that read the manual against the specification and had written neither. It is what [an earlier fix](srtp-replay-and-ssrc-collision.md) left.

**How it showed.** Somebody who had recorded an end's packets, and sent from its IP address, could have up to 5 minutes of them accepted once more by a new holder. That ended with the end's next packet, usually within 20 ms. Nothing was decrypted.

**Cause.** The holder's position is stored only every 16,384 packets, and when the end falls silent.

**What was tried.** An heir was built that refuses every index which its predecessor may have accepted, that is, up to 16,384 past the stored position. It refused an honest end's next packet in `TestAnHeirRefusesAllThatWasSentUpToTheStoredPosition`, which would be up to 5 minutes of silence and break P1.
It also still accepted this bug's replay, probably by the rule that lets linphone count afresh: a spent index is taken if its timestamp is newer than the stored one. Any bound on indexes would then need one on timestamps too.

Refusing packets whose timestamps are from before the fault would narrow it, but not for ends whose timestamps jump. A holder that accepted only indexes granted ahead, with an heir that refused all of the
last grant, would close it. A grant must then be short enough to lose within the 5 s of a takeover, so each encrypted call would be saved every 2 s or so, and every crash would silence it for that much longer.
It would also stop such a call's audio whenever one save is slow.

Two cheaper ways were thought through, and close nothing. An heir that holds back its first 40 ms, and keeps only what is newest, helps only if the end still talks, which is when the replay already ends. A bound on timestamps that
rises with the holder's clock needs no saves, but fails for ends whose timestamps jump and for clocks that step, and a wrong bound would silence an honest end.

[One outgoing stream](../one-stream.md) was expected to end this too, and does not: we can reserve the indexes that we send, but the end chooses its own.

**Fix.** The position needs no save, only a survivor. The holder sends a note of each accepted packet over the audio link to a witness, which is the address's likely heir. With several sites there is a second, so that one is near and one far.
A new holder asks all servers for their notes, so it need not be the expected one, and the anchor may be a new one on a fixed address. Unless it was a witness itself, the end's packets wait for the first answer, for 20 ms at most.
The notes cover each SSRC, and SRTCP too. They state only what has been accepted, so no honest packet is refused. They need level 2.

A line of timestamps against the holder's monotonic clock was weighed again, since it needs no notes. It would silence an end whose timestamps stand still during a pause.

**The least window.** Take a system that relays a packet without waiting for another server, and whose heir accepts an honest end's packet that no holder has had.
Let *t* be the last time at which the holder sent anything that a survivor receives, and *p* a packet that the end sends after *t*.

1. In one run the holder accepts *p*, relays it and dies. The end falls silent, and an attacker sends *p* to the heir.
2. In another the holder dies at *t*. The network delays *p*, and delivers it to the heir at that same moment.

Every survivor has the same inputs in both runs, so the heir does the same in both. It must accept *p* in the second, and so it accepts the replay in the first. No such system can refuse what was accepted after *t*.
To drop the first condition would put a round trip into every packet's way, and stop a call whenever the link to a witness does. To drop the second would add to every takeover's silence, by as much as the holder might have accepted.

A note leaves within 3 ms of its packet, so after a crash the window here is one packet of each stream. After a cut it is what the holder accepted until its lease ended, and the argument allows no less.

**What is left beyond that.** The argument counts any survivor, and the notes go to two. If the holder and its witnesses are lost together, or no answer comes in 20 ms, the heir had only the stored position. [The other servers now take turns at a further note](srtp-replay-without-witnesses.md).

**Test.** `TestNothingOfATalkingEndCanBeReplayedAtAnHeir`.
