# Draining the last server that could move addresses silenced its calls

**Found by** a model that tested takeovers and had written none of the code.

**How it showed.** A server in `arp` mode was drained beside two in `fixed` mode. Calls of its phones on TCP or behind NAT stayed silent.

**Cause.** Only a fixed address counted as leaving, which is what has a drain move the ends while the address still works.

**Fix.** An address also leaves when no server that stays can draw it.

**Test.** `TestAFloatingAddressIsLeavingIfNoHeirCanDrawIt`. The script is `test/repro/fence-drain-to-fixed-silences-calls`.

**Cost.** Such a drain takes 4 s longer, as one with fixed addresses does.
