# One long shared stall kept every lease at 160 ms for minutes

**Found by** a model that tested stalls of whole machines, and had written none of the code.

**How it showed.** 50 s after one stall of 2 s, all three leases were still 160 ms.

**Cause.** The slack for common stalls raises the shortest lease. Each ordinary renewal was remembered as calling for that lease, for 5 to 10 minutes.

**Fix.** While there is slack, a renewal that calls for no more than the shortest lease is not remembered. The script's leases are back at 30 ms.

**Test.** `TestLeasesAreShortAgainOnceTheSlackHasGone`.
