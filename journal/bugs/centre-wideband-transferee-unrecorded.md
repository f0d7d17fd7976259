# A party that had answered in G.722 was not recorded after a transfer into a recorded queue

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** Every end had G.711 too. The agent was offered only G.722, nobody was asked to change, and the recording was one `codec` gap. The release ca0c8924 recorded it.

**Cause.** [An earlier fix](queue-g729-caller-cleared-at-its-turn.md) offers an agent only what the caller has named, and a recorded call asked its ends only for a codec that one of them had named. But an answer often names just one.

**Fix.** Two ends that have both only answered are asked for G.711, and go on as they were if either refuses. That also covers two outgoing calls that a transfer joins. Widening the agent's offer again would have brought the earlier bug back.

**Test.** `TestEndsThatHaveOnlyAnsweredAreAskedForACodecThatCanBeRecorded`, and the script of this name.
