# At its limit on connections a server ousted newcomers and kept the dead

**Found by** a stress run, in which 28,000 phones rebooted onto two servers with 8,400 connections each and room for 12,000. All registered within 16 s, but 68,700 connections were shed.

**Cause.** A rebooted phone's old connection stayed until the phone had registered again. The newcomers so had 3,600 places, and each ousted the oldest of them, which was the nearest to registering.

**Fix.**

- Once strangers take half of the free room, idle phones get a TCP keep-alive, at most every 25 s. A rebooted phone answers it with a reset. One that says nothing for 3 s is the first to give way, but only at the limit, and never after an outage of ours.
- While connections wait for their handshakes, the newest is refused and the oldest goes on. The oldest still gives way after 20 s, or if its source has more strangers than the newcomer's, so one host cannot shut the rest out.

**Runs.** In one run each of `stress-storm` on ten cores, b9838188 failed with 5,560 early reconnections, and the fix passed with none. The two changes were not run apart.

**Not chosen.** Leaving newcomers in the kernel's queue would reset nobody, but a carrier's connection or an emergency call would wait behind them.

**Test.** `TestADeadConnectionGivesWayBeforeANewcomer` and `TestInACrowdOnlyAnotherSourcesExcessOustsAPhoneThatIsRegistering`.
