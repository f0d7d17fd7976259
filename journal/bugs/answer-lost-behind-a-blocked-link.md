# A callee's leg was 1.5 s short, with no doubt, when its server was drained behind a blocked link

**Fixed.**

**Who found it.** The simulation, in answered seed 10174289.

**How it showed.** A leg of 7.2 s was billed 5.7 s.

**Cause.** The holder's link to the owner was blocked, and it stopped with the first two copies of the 200. Only requests were sent by way of a third server. The third copy then passed for the first.

**Fix.** A 200 to an INVITE takes that detour too, and a drain waits for it.

**Test.** `TestAnswerOutlivesAHolderThatIsDrainedBehindABlockedLink`.

**Cost.** A 200 whose ACK takes over 0.5 s reaches its owner twice. A drained server may stop up to 5 s later.
