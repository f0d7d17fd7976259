# A crash's heir that was cut off from the phones kept their address while a carrier answered

**Fixed.**

**Who found it.** A model that read the code, and had written none of it.

**How it showed.** By reading, and then on the virtual clock.

**Cause.** An address is judged by phones that are known to answer, and only a live holder could pass that knowledge on.

**Fix.** After a crash, the address's phones on UDP are presumed to answer, until one answers anything. Connections are left out, since they may have died with their server. So is the time after an outage, in which NATs forget.

**Test.** `TestTheHeirOfACrashPassesAnAddressOnIfOnlyItsCarrierAnswers`.

**Cost.** If all those phones are idle and ignore OPTIONS, or went dark with the server, the address moves once more, as in a drain.
