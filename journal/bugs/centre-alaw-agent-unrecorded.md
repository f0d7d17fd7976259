# A call went unrecorded although both ends had A-law

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** The caller had answered with µ-law alone. The agent was asked for that, refused, and both stayed in G.722.

**Cause.** An answer was taken for all that its end has.

**Fix.** After that refusal the agent is asked for both laws.

**Test.** `TestAnEndThatHasAnsweredWithOneLawMayBeRecordedInTheOther`, and the script of this name.
