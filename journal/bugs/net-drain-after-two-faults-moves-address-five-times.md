# A drain ended an address's rest

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/net-drain-after-two-faults-moves-address-five-times`.

**How it showed.** An address rested after two faults. Its heir was restarted, and the cluster then sent it home, which was its fifth move in 26 s.

**Cause, fix and test.** They are those of [cuts that moved an address five times](net-cuts-from-phones-move-address-five-times.md). In the script it now moves four times.

**Cost.** After a fault, its return and a restart within 3 minutes, an address stays away from home until those have passed.
