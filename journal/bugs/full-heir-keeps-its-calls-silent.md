# An heir that was out of files kept its calls silent

**Fixed.**

**Who found it.** A model that read the logs of two full-size runs of `sites-fixed`, and asked why the last calls were last.

**How it showed.** The holder of the busiest trunk inherited 1,211 calls, and had used all its 20,000 files from 2.7 to 8 s after the loss. Its calls had the worst silences, up to 9.2 s, and one was lost. Seventeen other servers had room.

**Cause.** An end whose anchor was refused asked the same server again every 100 ms.

**Fix.** Once a server has refused an end that is in a call, or in an emergency call, the owner takes such anchors from other servers for a second. It chooses at random, in its own site if it can. New calls are still refused.

**Test.** `TestAnEndThatAFullServerHasRefusedGetsItsAnchorAtAnother`.
