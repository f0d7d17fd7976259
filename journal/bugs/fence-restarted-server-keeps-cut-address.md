# A restarted server kept an address whose phones it could not reach

**Fixed.**

**Who found it.** A model that tested the fix for [cuts that a carrier hides](fence-carrier-hides-cut-from-phones.md), and had written none of it.

**How it showed.** A server was cut off from its phones but not from its carrier, and gave its address up. After a restart it took the address back for good. The call was silent, and 911 got no response.

**Cause.** Only the silence of phones that had answered the same incarnation counted.

**Fix.** From level 3, a hand-over says how many of the address's phones were answering. Their silence counts at the next holder from the start.

**Test.** `TestAnAddressThatComesLeavesAgainOnlyIfItsPhonesAnsweredItsLastHolder`.

**Cost.** Each try by a server that is still cut off silences the calls for about 4 s. An heir after a crash is told nothing, so one that is cut off from the phones alone keeps the address if a carrier answers there.
