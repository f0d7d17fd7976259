# A caller whom every agent refused kept all behind it waiting

**Fixed.**

**Who found it.** A model that read this part and had written none of it.

**How it showed.** The first caller was anonymous, and the agents' phones answered 433. Each agent that came free was offered it, rested for 5 s, and was offered it again.

**Cause.** A refusal rested the agent for all callers, and the dispatcher always began with the first.

**Fix.** After 433 or a refusal of the codecs, the agent's note lists the turns that it has refused in a row, and sets no rest. The dispatcher passes over those for 5 s, and a survey reads as much further into the line. It needs level 3.

**Rejected.** Putting the caller off would keep it from an agent that could take it. Keeping only the last turn would let two such callers take an agent in turns.

**Test.** `TestCallersWhomAnAgentCannotTakeDoNotHoldItsLineUp` and `TestAnAgentThatCannotTakeOneCallerIsFreeForOthers`.

**Cost.** The list has room for 31, so 32 such callers at the front still hold a line up. A 486 or 603 says nothing of the caller, and has [a rule of its own](queue-declined-caller-stalls-line.md). In any call, a 433 now reaches the caller and is recorded as `refused`, where it was 502 and `failed`.
