# One lost packet kept a call silent for 8 s

**Found by** a model that ran unseen seeds of the simulation.

**How it showed.** In seed 20020401, with fixed addresses, the re-INVITE that gave a carrier its new anchor was held up by a frozen server. The next copy was lost, and the one after it was not due for 4 s.

**Cause.** The copies backed off as RFC 3261 says, though the end had no audio meanwhile.

**Fix.** They come every second while the end has no audio.

**Test.** `TestEndWithoutAudioIsAskedEverySecond`.

**Cost.** An end that is gone gets 32 copies in place of 7.
