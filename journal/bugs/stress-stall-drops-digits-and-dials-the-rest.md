# In a long stall, a menu acted on the first digit of a number

**Found by** a model that tried to break [the fix for long stalls](stress-long-ledger-stall-loses-calls.md), and had written none of it. No release had the bug.

**How it showed.** A caller dialled 101 by INFO in a stall of the ledger of 29 s, and reached key 1's destination.

**Cause.** The first digit waited for its save. The others were refused after 26 s, and nothing told the menu so.

**Fix.** A refused INFO counts as a lost key, so the menu asks for the entry again.

**Cost.** In a stall of 26 to 32 s, keys that would have got through must be pressed again.

**Test.** `TestKeysThatAStallHasRefusedSpoilTheEntry`.
