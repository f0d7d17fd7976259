# A stalled server blamed another program for an address that had expired

**Fixed.**

**Who found it.** The audit.

**How it showed.** A starved server named the trouble `address_removed`.

**Cause.** The kernel removes an address that has not been renewed for 3 s. That was excused only while the gate was still shut.

**Fix.** It is excused whenever the last renewal is that old.

**Test.** `TestAnAddressThatExpiresInAStallIsBlamedOnNoOtherProgram`.
