# A party that had answered in G.722 waited for ever beside a free agent with G.711

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** The agent's carrier refused the codec with 503, or with 488 while another agent let it ring. The caller was never asked to change. The release ca0c8924 served it.

**Cause.** [An earlier fix](queue-g729-caller-cleared-at-its-turn.md) asked the caller only if the whole offer had failed as `incompatible`.

**Fix.** It is asked after any failed offer, or [before the first](centre-wideband-transferee-unrecorded.md). Agents are still offered its first codec too.

**Test.** `TestAWaitingCallerIsAskedForOtherCodecsHoweverItsOfferFailed`, `TestACallerThatHasTakenG711StillReachesAnAgentWithOnlyItsFirstCodec`, and the script of this name.
