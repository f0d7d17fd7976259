# baresip could be deaf to a call that it took from the parking

**Fixed.**

**Who found it.** `TestAParkedCallKeepsItsSlotThroughFaults`, once, on a machine with a load of 180.

**How it showed.** baresip dropped every packet of the parked party as late, for 30 s.

**Cause.** While the parked call was being found, the phone's anchor sent silence, as for any program. baresip [drops a stream that follows only a few packets of another](calls-transfer-deafens-baresip.md). The silence was shown in the call's orders; that it caused this failure is inferred, since the run kept no packets.

**Fix.** A retrieval, which never plays anything, gives its anchor no orders to play.

**Test.** `TestWhoTakesAParkedCallIsSentNoSilenceFirst`.
