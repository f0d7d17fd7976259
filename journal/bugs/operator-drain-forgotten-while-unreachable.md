# `drain` claimed success for a server that it could not tell

**Found by.** A model that tested the operator's tools, and had written none of them, found it with `test/repro/operator-drain-forgotten-while-unreachable`.

**How it showed.** `drain` of a paused server said that it takes no work until it is restarted. The same process took its address back seconds later.

**Cause.** The mark is kept in the live incarnation's entry. With none, nothing was stored, and the node was reported empty.

**Fix.** `drain` fails for a node that brings an address and has no live incarnation, and says that it takes work again when it returns.

**Test.** `TestDrainFailsForAServerThatCannotBeTold`.

**Cost.** A script that drains a server which is already down now gets exit status 1.
