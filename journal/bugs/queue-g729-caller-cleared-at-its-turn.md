# A caller with only G.729 waited its turn, and was then cleared

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** An agent answered with G.711, both ends refused to change, and the call ended as `incompatible`.

**Cause.** An INVITE for an answered leg adds G.711, in the hope that the leg will take it.

**Fix.** An offer for a caller that has named neither G.711 nor Opus has only the caller's codecs. After the first refusal, the caller is asked once for ours. So one that has more than it named still reaches any agent.

**Test.** `TestACallerWaitsForAnAgentThatHasItsOnlyCodec` and `TestAWaitingCallerIsAskedForACodecThatItsAgentHas`.

**Cost.** A caller with an unnamed G.711 may wait 5 s longer. One whose codec no agent has waits until `max_wait_s`.
