# A key that was pressed twice counted once if its gateway reused the timestamp

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** A caller entered 2110, and 210 rang.

**Cause.** The same key, SSRC and timestamp were always one press, both at the anchor and in the call, which uses that to join a press across a takeover.

**Fix.** A later packet begins a new press if the last has ended, or if it is marked and its duration has started again. The anchor tells the call which presses it has heard follow another, and the call joins only the others.

**Test.** `TestPressesThatShareATimestampEachCount`.

**Cost.** A new field of level 3 in an anchor's report.

**What we guessed wrongly.** At first any marked packet began a new press, and an older test of the relay showed that a copy of it then counted twice across a takeover. So the first press that an heir hears is still joined to the last one taken, if both have one key and one timestamp.
