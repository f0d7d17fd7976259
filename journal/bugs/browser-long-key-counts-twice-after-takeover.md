# Chromium's long key counted twice across a takeover

**Fixed.**

**Who found it.** A model that read this part and had written none of it.

**How it showed.** In a test, a press of over 1.4 s at 48 kHz was reported by both holders.

**Cause.** A later segment was known only by a multiple of 65,535 in its timestamp, and Chromium advances by about 66,240.

**Fix.** If a new holder's first press is under way and has the last key, each segment may be 80 ms longer. It leaves a mark and no key.

**Test.** `TestChromiumsLongPressCountsOnceThroughATakeover`. It imitates the timestamps, and runs no browser.
