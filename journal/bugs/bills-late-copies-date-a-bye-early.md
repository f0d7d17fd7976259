# Late copies of a BYE made a bill 3.2 s short, with no doubt

**Found by** a model that measured a site's loss with 30,000 calls, in a run whose ends were starved as they all hung up.

**How it showed.** 19 calls without audio were 3.1 to 3.2 s short with no doubt, and 88 were up to 1.5 s short with a doubt of 2 s. No fault was near.

**Cause.** A silent end's BYE is dated by the gap to its next copy. One had copies after 0.8, 2.26 and 3.98 s. The first two fitted no age and were passed over. The third was taken for the 4 s that follow a fourth copy, although the other two show that the end had not backed off. And the date was then called exact.

**Fix.** A copy refutes every age under which the end had sent none in the second before it. If that leaves no age over 0.5 s, the BYE counts from its arrival. An older age that fits is billed, but its doubt reaches forward to the arrival.

**Cost.** A silent party whose first three copies were really lost now has a doubt of 4 s or more. A late second copy that comes after about 2 s still passes for a fourth, within its doubt.

**Test.** `TestCopiesThatComeLateNeverDateAByeOutsideItsDoubt` in `internal/call/liveness`, with 5,000 random runs of copies. The large run was not repeated for it.
