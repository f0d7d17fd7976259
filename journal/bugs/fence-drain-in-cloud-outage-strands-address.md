# A drain while the cloud's API was down took a working address out of service

**Fixed.**

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** Every hook failed or hung, and a server was drained. Its address went round the servers, although the network still delivered it to the first, and 7 of 14 emergency calls failed. The offer of an address to its returning home did the same.

**Cause.** When the heir failed, the holder asked for the address again, as if it had left. That request failed too, which counted as a fault of the address, so the holder gave it up.

**Fix.** A failed request for an address that never left is like a failed repeat: it makes the server unfit for more, and the address stays in service and can be offered again. An address has not left if its heir's requests were refused. If the heir was lost instead, it has not left for as long as packets arrive.

**Test.** `TestAnAddressThatItsHeirCouldNotDrawStaysInServiceWithoutTheHook` and `TestAnAddressWhoseHeirWasLostNeedsTheHookOnlyIfNothingArrives`. `test/repro/fence-drain-in-cloud-outage-strands-address` failed none of 14 calls, with failing hooks and with hanging ones.

**Cost.** If an heir's hook fails but its request takes effect later, and the holder's hook fails too, the holder learnt that only from its silent ends, until [a further fix](fence-failed-hook-that-took-effect-strands-address.md).
