# A standby answered no ARP

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** In a long loan, calls of both families fell silent for up to 1 s about every 9 s.

**Cause.** A borrowed address is on no interface, so the router's checks went unanswered, and it forgot the address until the next announcement.

**Fix.** A standby answers ARP requests and neighbour solicitations itself, behind the gate of its loan.

**Test.** `TestAStandbyAnswersItsNeighboursOnlyWhileItsLoanRuns`.

**Cost.** One packet socket for each borrowed address.
