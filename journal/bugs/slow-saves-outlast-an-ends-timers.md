# Ends hung up while their calls waited for slow saves

**Fixed** in three ways. [A starved cluster can still lose calls](starved-cluster-loses-calls.md).

**Who found it.** A model that traced the calls which a starved cluster loses.

**How it showed.** With no fault but starvation, saves took 3 to 11 s. Ends gave up a transaction after 32 s, or let their sessions expire.

**Causes and fixes.**

| Cause | Fix | Test |
|---|---|---|
| A call takes no message during a save, so the 200 to our re-INVITE got no ACK. | After 10 s the owner sends that ACK without a step. An heir would acknowledge any such 200 too. The ACK of a first INVITE still waits for its save. | `TestAnEndThatAcceptsAReinviteGetsItsAckThoughASaveHangs` and `TestAnAnswerThatIsNotSavedGetsNoAck` |
| Each step that needed a save had its own, and events came faster than saves ended. One call's queue grew for 34 s, to 40 events. | Once a message has waited for 5 s, the steps up to it share a save, and their messages leave after it. | `TestMessagesThatHaveWaitedOutOneSlowSaveShareTheNext` |
| A session was timed from the step that took the 200 of its refresh. That can be over 15 s after the end began to count, which is all the margin that a session of 90 s has. | It is timed from the 200's arrival. | `TestASessionIsTimedFromItsRefreshAndNotFromTheSaveThatHeldThatUp` |

Steps share no save while a call rings, ends, is transferred or has a script. Bills and transfers go by when the last step's messages left, which the next step would then not know.

**What was not built.** A 100 for an end's re-INVITE that waits would stop its timer, but also its copies, which an heir needs.

**Cost.** Each server looks through its calls twice a second.
