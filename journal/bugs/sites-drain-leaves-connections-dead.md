# A site's drain dropped its phones' connections without a word

**Fixed.**

**Who found it.** A model that tested sites and had written none of it.

**How it showed.** After the drain of a site with a subnet of its own, phones on TCP and TLS had had no reset. They did not go to the other site, and calls to them got 480.

**Cause.** The connections of every floating address were left in silence for its heir, even for one that could not draw it.

**Fix.** They are reset if the heir cannot draw the address, or if the address is retired. Such a drain also waits for calls that ring, as with `fixed` addresses.

**What failed.** Leaving out the connections' last checkpoints changed nothing by itself, since the transport closed them in silence all the same.

**Test.** `TestAnAddressWithoutAnHeirResetsItsConnections` and `TestADrainWaitsItsWholeTimeForOneCallThatItWouldDrop`.

**Cost.** All those phones reconnect at once, and the drain can take 20 s longer.
