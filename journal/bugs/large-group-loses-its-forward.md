# A large group gave 482 in place of its `no_answer`

**Found by** a model that read the code while it tested clients, and had written none of it.

**How it showed.** In a test, a group of 64 members that each forward rang out, and its forward was never rung.

**Cause.** The members used up the search's 128 targets, and the forward counted against the same limit.

**Fix.** The limit stops only what is inside a group. The other targets form one path, which is at most 10 steps long.

**Test.** `TestGroupThatFillsTheSearchStillHasItsForward`. It was not run on real nodes.

**Cost.** None. A forward to a second group still finds no room for its members.
