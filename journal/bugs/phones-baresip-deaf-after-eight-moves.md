# baresip was deaf after its address had moved eight times

**Found by** a model that tested the server with scripted and real phones and had written none of it.

**How it showed.** With SRTP, baresip heard nothing from the eighth move on.

**Cause.** Each holder, each transfer and the music had a new SSRC. baresip's library keeps eight streams for a call and refuses the rest.

**Fix.** A holder has two SSRCs and alternates between them. After four in all, holders share two more, under grants of indexes that the owner saves first. [The design](../srtp-across-holders.md#real-clients) has the rest.

**Test.** `TestAnEndGetsFewerThanEightSSRCs`, `TestNoKeystreamIsUsedTwice`, `TestASenderWithoutAGrantMakesDo` and `TestGrantOfIndexesIsSavedBeforeAnAnchorHasIt`. The script is `test/repro/phones-baresip-deaf-after-eight-moves`.

**Cost.** An encrypted leg reports each new SSRC, which is saved with nothing waiting for it. From its fifth SSRC on, its audio waits for one save after each move, and it is saved every 41 s.
