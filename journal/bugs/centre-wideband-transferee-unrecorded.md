# A party that had answered in G.722 was not recorded after a transfer into a recorded queue

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** Every end had G.711 too. The agent was offered only G.722, nobody was asked to change, and the recording was one `codec` gap. The release ca0c8924 recorded it.

**Cause.** [An earlier fix](queue-g729-caller-cleared-at-its-turn.md) offers an agent only what the caller has named. But an answer often names just one codec.

**Fix.** A caller that has only answered is asked for G.711 and Opus before any agent rings. The first fix guessed G.711 once the two were talking, and was undone for [the silence](centre-guessed-codec-silences-recorded-call.md) that a wrong guess gave.

**Test.** `TestACallerThatHasOnlyAnsweredIsAskedForItsCodecsBeforeAnAgentRings`, and the script of this name.
