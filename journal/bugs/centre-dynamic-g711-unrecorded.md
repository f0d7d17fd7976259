# A call in G.711 under a dynamic payload type was not recorded, and had no music on hold

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** In [the script](../../test/repro/centre-dynamic-g711-unrecorded), a carrier offers PCMU as 96. The parties hear each other, but all of the recording is `lost`, and the held caller gets no music.

**Cause.** The recorder and the player of music and tones knew G.711 only by its static numbers.

**Fix.** The call tells both its dynamic numbers, as it does those of Opus.

**Test.** The script, `TestG711UnderADynamicTypeIsRecordedAndHasMusic` and `TestAnEndWithG711UnderADynamicTypeHearsMusic`.

**Cost.** Three fields of level 3 in an anchor's orders.
