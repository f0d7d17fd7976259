# An heir gave out its predecessor's audio ports while many were unused

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** In a test, two holders of an address that each used 40% of its ports gave out the same one. An old call's stream may still arrive there.

**Cause.** A holder whose quarter was full took any port, even one that rested.

**Fix.** It takes the opposite quarter first, which neither the last holder nor the next prefers. Past half of the ports it still takes any.

**Test.** `TestSuccessiveHoldersShareNoPortUntilHalfAreUsed`.
