# A BYE that a stalled connection held back was billed until it got through

**Found by** a model that followed a tester's lead, of a carrier's BYE that was billed 1.7 s late.

**How it showed.** TCP between the ends and the servers stalled for 1.4 s, and no server knew of a fault. Eight talking phones hung up in that, and each was billed 1.7 s too long.

**Cause.** The stop of an end's audio has it probed, but it stays in touch until the re-INVITE has had no answer for 1.5 s. A BYE that came before that was dated by its arrival.

**Fix.** On a connection nothing is lost, so a re-INVITE without any response after 0.3 s shows a stall. If the end's audio had stopped unexplained, it is then billed to its last packet. If the re-INVITE is younger, the BYE is dated 0.75 s early.

**Test.** Two cases of `TestEndIsBilledUntilItIsLastKnownToHaveBeenThere`. The script is `test/repro/history-stalled-connection-bills-late-bye`. Dating every such BYE 0.75 s early left its bills 1 s too long.

**Cost.** An end on a connection that mutes for the first time, ignores OPTIONS, sends no 100 Trying and hangs up before it has answered is billed to its mute, at most 2.7 s short.
A silent end's BYE in such a stall still cannot be dated, like any BYE that the network loses.
