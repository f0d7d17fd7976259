# A call on an address without a BGP session was never claimed

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** While no server had a session over IPv6, a lost server's call with a phone on TCP stayed stranded. The other end's BYE got no answer, there was no record, and no address went home.

**Cause.** The claim waited for a connection that held a message of the lost owner, and that was reset only once its address had been drawn.
A wrong bill lay behind that: the call of 11.7 s was billed 3.2 s with no doubt. The phone's audio had stopped when the session went down, and the anchor counted as a witness of a hang-up. An heir also took every stored stop for witnessed, whatever its first owner had known.

**Fix.** The connection is also reset after 4 s in which a fault keeps the address from being drawn. A time without a session counts like one in which the address was off its interface. A call stores, from level 3, that nobody was listening when its audio stopped.
The bill stays at the last sign of the phone, with a doubt that reaches to the BYE, since nothing of that phone could reach any server in between.

**What failed.** A first attempt seemed to leave no record. The script looked after 30 s, but a record waits 32 s for a phone without a connection, not counting outages, and it came after about 45 s. The script now waits for it and checks its bill.
That attempt also spared a connection that seemed to wait for its backup. One on an undrawn address writes nothing, and so can seem to for ever.

**Test.** `TestAnAddressThatCannotBeDrawnKeepsNoCallFromItsClaim`, `TestAnAddressWithoutASessionCountsAsMissing` and `TestAnHeirKnowsThatAStopHadNoWitness`.

**Cost.** The phone loses its connection.
