# Cuts from the phones moved an address five times in a minute

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/net-cuts-from-phones-move-address-five-times`.

**How it showed.** Three short cuts of one server moved its address five times in 54 s, at which an EVPN fabric freezes it.

**Cause.** An address rested only if its last move was unplanned. A server that few phones answer is drained, and one that cannot serve an address hands it over.

**Fix.** Those count as faults too, and a fault anywhere in `flap_window` is enough.

**Test.** `TestAnAddressRestsWhereverAFaultIsAmongItsLastMoves`. In the script the address moves three times.
