# While the oldest server was full, no call-back was made, and each kept an idle agent from the callers behind it

**Fixed.**

**Who found it.** A model that tested recent fixes and had written none of them.

**How it showed.** With the oldest of three servers at its `max_calls`, a free agent was rung for nobody, though a call-back and a caller waited.

**Cause.** Only the oldest server placed call-backs. An earlier fix had put them under that server's limits, and nothing passed a refused one on.

**Fix.** Any server places a call-back that it has seen matched with the same agents for 2 s. If one still cannot after 6 s, it puts the queue's call-backs off, so that the callers who wait are served.

**Test.** `TestACallbackThatTheOldestServerLeavesIsPlacedOrPutOff`. [The script](../../test/repro/centre-full-server-callback-blocks-queue) has the steps.

**Cost.** While the oldest server is full, each call-back begins some seconds late. Two servers may begin the same one. Only one of them gets the ticket, and the other leaves a record with the cause `busy`.
