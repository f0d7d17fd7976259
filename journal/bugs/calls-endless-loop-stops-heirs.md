# An endless loop in a hunt or a script would have stopped several servers

**Fixed.**

**Who found it.** The model that [contained panics](../panics.md). No real trigger is known.

**How it showed.** With a planted bug, the step never returned.

**Cause.** Go cannot stop a goroutine from outside.

**Fix.** The code of calls, dialogs and SDP has twelve loops that are no `range`. Nine count up, walk a tree, or use up their input. The other three go on until nothing changes: a hunt's moves, a script's verbs, and the hunts that follow one another.
Those now panic after 10,000 rounds, which took 13 to 21 ms in the test, and a panic ends only its call.

**Rejected.** Running each step on a goroutine that can be abandoned. It would go on using the server's random numbers and pacer without a lock, and a loop that allocates would exhaust the memory all the same.

**Test.** `TestALoopThatNeverComesToRestPanics` plants such a bug in a hunt and in a script.

**Cost.** None. Endless recursion, and a panic or loop in the owner's own code, still stop a server, and only the notes on suspects limit how many.
