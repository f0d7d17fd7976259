# A key that was pressed twice counted once if its gateway reused the timestamp

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** A caller entered 2110, and 210 rang.

**Cause.** The same key, SSRC and timestamp were always one press, both at the anchor and in the call, which uses that to join a press across a takeover.

**Fix.** A later packet begins a new press if the last has ended, or if it is marked and its duration has started again. The anchor tells the call which presses it has heard begin, and the call joins only the others.

**Test.** `TestPressesThatShareATimestampEachCount`.

**Cost.** A new field of level 3 in an anchor's report.
