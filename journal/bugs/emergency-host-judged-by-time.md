# An emergency call left a live host, and waited for ever on a dead one

**Found by** a model that read the emergency fixes and had written none of them.

**How it showed.** A sole host that had sent only 100 Trying was cancelled after 60 s, though it was alive and might yet have answered. One that had rung and then died left the caller listening to ringback for good.

**Cause.** The wait was judged by how far the call had come, and nothing asked whether the host still lived.

**Fix.** A host that has been quiet for 30 s gets a copy of the INVITE every 10 s. A live one repeats its response, and one that has restarted takes the call anew. It is given up after 60 s without a response or audio, unless it answers the trunk's probes.

**Test.** `TestEmergencyCallWaitsOnItsLastHostWhileThatLives` and `TestEmergencyCallDoesNotWaitOnADeadHost`. They replace the end of `TestEmergencyCallKeepsASlowHostWhileItTriesTheNext`, which required the 503 for a live host.

**Cost.** A host that lives and is stuck keeps the caller until that hangs up. Every other host has been tried beside it by then.
