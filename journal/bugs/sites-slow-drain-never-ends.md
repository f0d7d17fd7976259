# A site's drain with slow moves never ended

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/sites-slow-drain-never-ends`.

**How it showed.** `drain --site` did not return.

**Cause.** The giver waited for an heir that could not draw the address.

**Fix.** Such a move names no giver.

**Test.** `TestAnAddressThatLeavesItsSubnetAwaitsNoArrival`.

**Cost.** None is known.
