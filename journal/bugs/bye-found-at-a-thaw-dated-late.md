# A call was billed 2 s too long, with no doubt, after a freeze of every machine

**Fixed.**

**Who found it.** The simulation, in harsh seed 91002332.

**How it showed.** A call of 1.4 s was billed 3.4 s.

**Cause.** The first two copies of a BYE were read at the thaw, and the network lost the third. The fourth came just 1.5 s after the thaw, and so passed for the third of a BYE that had been sent then.

**Fix.** One gap dates a copy from a thaw only if it is the first gap, of 0.5 s.

**Test.** `TestByeThatWasFoundAtAThawIsNotDatedByOneDistantCopy`.

**Cost.** A silent end that does hang up at a thaw, and whose second copy is lost, may be billed short, with a doubt.
