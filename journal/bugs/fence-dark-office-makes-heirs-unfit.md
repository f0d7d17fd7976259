# A dark office made healthy servers unfit again and again

**Fixed.**

**Who found it.** A model that tested the fix for [cuts that a carrier hides](fence-carrier-hides-cut-from-phones.md), and had written none of it.

**How it showed.** Three phones lost their power. Their address was given up each time that it went home, so two servers were unfit when the third was really cut off. Its call was silent for 13 s.

**Cause.** A server remembered which phones had answered it in an earlier tenure, even though they had not answered the holder in between. That came with the fix named above.

**Fix.** It remembers nothing of an earlier tenure, and goes by [what the last holder says](fence-restarted-server-keeps-cut-address.md).

**Test.** `TestAnAddressThatComesLeavesAgainOnlyIfItsPhonesAnsweredItsLastHolder`.

**Cost.** A dark office that has all the phones of an address still moves that once, and can make two servers unfit for 5 s.
