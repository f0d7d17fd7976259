# A caller with G.711 only under a dynamic number got 488 from a browser

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** Chromium answered an offer of PCMU as type 96 with no speech.

**Cause.** Chromium knows G.711 only by its static numbers, and any PCMU kept us from offering more.

**Fix.** A browser is then offered the other codecs, and a mixer converts. That alone gave an answered call in silence, since anchors too knew G.711 only by its numbers. They now take a dynamic one if the end has nothing else. It needs level 3.

**Test.** `TestABrowserIsOfferedMoreThanG711UnderADynamicNumber`. [The script](../../test/repro/browser-video-first-refuses-answer) has the steps.
