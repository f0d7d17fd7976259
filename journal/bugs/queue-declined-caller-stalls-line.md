# A caller whom every agent declined kept all behind it waiting

**Fixed.**

**Who found it.** The model that fixed [the same for 433 and 488](queue-refused-caller-stalls-line.md), and left this.

**How it showed.** The agents' phones bar the first caller's number, and answer 486 or 603. Each agent rested for 5 s and was offered the same caller again, for as long as that waited.

**Cause.** Such an answer does not say whether the agent refuses this caller or any, and it was always taken for the second.

**Fix.** The agent still rests. After two misses of one caller in a row, its note lists that caller's turn. The dispatcher first matches agents with callers that they do not pass over, and then asks those that are left again. So a lone caller is offered as often as before. An offer that rings out counts too, since an agent may let a known number ring. One that never reached the phone does not. It needs level 3.

**Rejected.** Passing a caller over at the first miss would cost it its place whenever an agent is busy for a moment. Sparing the agent its rest, as after 433, would ring through the whole line at a phone that has do-not-disturb on.

**Test.** `TestAnAgentPassesOverACallerThatItHasDeclinedTwice`, which failed without the fix, and `TestACallerWhomAnAgentHasDeclinedTwiceLetsOthersGoFirst`.

**Cost.** An agent that comes back to its desk may first answer a caller who is not the first. After each call that it takes, an agent is offered the barred caller twice more, which costs it 10 s.
