# A BYE ran out in a cut of the uplink

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/outage-long-uplink-cut-leaves-carrier-uncleared`.

**How it showed.** A phone hung up as all servers lost their uplink for 45 s. The carrier never got a BYE, and stayed in the call.

**Cause and fix.** They are those of [the calls that such a cut cleared](outage-long-uplink-cut-clears-live-calls.md). The BYE is now repeated until 32 s after the cut, and the leg's bill stays open.

**Test.** `TestNoFaultOfOursKeepsAByeFromItsEnd`. In the script the carrier got its BYE 2.4 s after the cut.
