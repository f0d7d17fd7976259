# An emergency call whose audio still passed was moved, and cleared

**Found by** a model that tested the fixes of emergency calls and had written none of the code.

**How it showed.** While the store took no writes, the trunk's server was killed during a call to 911. The audio went on. 3 s later the carrier got a re-INVITE from another address and answered 481, which ended the call. No release had this.

**Cause.** [The way round a lost server](calls-emergency-fails-with-trunks-server-in-stall.md) spared a call whose audio a standby carried, but not one that had only its signalling on that server.

**Fix.** An answered call leaves a lost address only if one of its anchors is there and has no standby, or once it ends.

**Test.** `TestAnEmergencyCallWhoseAudioPassesStaysWithItsLostAddress`. The script is `test/repro/calls-emergency-call-cleared-by-needless-bypass`.

**What is left.** Until the store is back, such a call does not get the carrier's BYE. A call that has lost its audio is still moved, and a 481 then ends it, so that its caller can dial again.
