# An outage of the cloud's API takes a working address out of service

**Found by.** A model that tested fencing, takeover and the moving of addresses, and had written none of it.

**How it showed.** A crashed server started again while every hook failed. Its address was sent home, and then went round all the servers. Its phones could neither call nor answer, except in the few seconds in which the server that the network delivers to held it.

**Cause.** `Mover.SendHome` hands an address on though the holder's own hook is failing. The `Giver` reads no SIP. When the address comes back to the `Giver`, that counts as a new tenure whose hook fails, so it is given up again.

It is open.

**Test.** `test/repro/fence-hook-outage-strands-address`.
