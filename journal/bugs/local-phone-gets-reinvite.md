# A phone that is local to its call's new owner sometimes got a re-INVITE

**Found by** the lab.

**How it showed.** In `blocked-ports`, seed 13891, on 6 cores, one end in 2,752 calls got a re-INVITE from the server that held its address and its anchor. The call went on. `random-faults`, seed 137763, had six at the last release.

**Causes.** There were four. Two were the test of a silent phone after an outage, and of one that only its lost owner had missed. Since then `blocked-ports` has passed that seed once, and so has `busy-programs`, seed 138556, which had this fault too.

A third was found by reading. An owner that cannot reach a silent phone's server takes the phone for unresponsive, so its heir has to ask. If the phone ignored OPTIONS, a re-INVITE decided. A local phone now gets an empty INFO first, which
`TestLocalPhoneInDoubtGetsNoReinviteThoughItIgnoresOptions` shows. A phone that accepts neither still gets the re-INVITE, since nothing else tells it from one that has gone.

Before that change, 6,000 seeds of the simulation had 871 local phones and no such re-INVITE. 1,000 harsh ones had 110 and two, both after outages of over 5 s. `blocked-ports` with 150 calls, most ends ignoring OPTIONS and port 7404 blocked four times had 71 and none.

At full size with that change, `random-faults` had none on seed 137763, and two on seed 771203, both from one server at 202.7 s.

That run gave the fourth cause, which had nothing to do with the packet loss just before it. Both phones were on an address that their heir had inherited 9 s earlier, while the root store was slow. An heir holds an address on the
strength of the fence, and writes it afterwards. The calls' owner repaired and saved them before that write, so the address was newer than their last save, which is the sign of an end that nobody has told.

**Fix.** An owner saves a call again when one of its addresses is written anew under the same epoch.

**Test.** `TestEndIsLocalThoughItsHeirWasSlowToWriteTheAddress`. The kept run has no times of the root's writes: that this was its cause rests on its takeover of 0.7 s, and on both phones having had their repair 0.1 to 0.2 s after the fence.

**Cost.** One more save for each call on an address whose heir needs over 0.3 s to write it, or that a hook has moved in a drain.
