# An heir's early announcement could draw an address away although no fence followed

**Fixed.**

**Who found it.** The lab's `majority-loss`, as a partition began.

**How it showed.** The heir sent one ARP packet for an address that it did not come to hold. The address's packets went astray until its holder had a lease and announced again.

**Cause.** The heir announced when the holder's lease had run out, and could not know whether its write would succeed.

**Fix.** It announces once the fence is written. This was first rejected for its cost: where no standby relays an address, the audio that arrives during that write is now lost, where it was late.

**Test.** `TestNoAddressIsDrawnAwayByAFenceThatIsNotWritten`, which failed without the fix.
