# A server whose wall clock is behind drops about that much of the start of every message, and still says that it was saved

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** In [the script](../../test/repro/office-slow-clock-loses-messages), the first hears "Your message has been saved", and its first 5 s are missing. The second message does not exist.

**Cause.** A tap's times are the cluster's, and the recorder compared them with the machine's wall clock. So did a recorded call, and an anchor that goes on with a prompt.

**Fix.** All three read the cluster's time.

**Test.** `TestTheMachinesWallClockShiftsNothing`.

**Cost.** None.
