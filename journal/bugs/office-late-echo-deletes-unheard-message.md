# One press of 7 deleted two messages when its INFO came late

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** A phone that sends keys in both ways met a blip of 4 s, or a store that froze for 6 s. Its key counted twice.

**Cause.** A key's echo was awaited for 5 s, though an INFO is repeated for 32 s, and the time of an outage counted too.

**Fix.** The echo is awaited for 37 s, and that time starts again after a fault.

**Test.** `TestAKeyCountsOnceHoweverLateItsInfoIsRepeated`.

**Cost.** A phone that changes from one way to the other within 37 s loses a key that it has just sent by the first.
