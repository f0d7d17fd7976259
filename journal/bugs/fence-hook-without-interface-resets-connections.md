# In hook mode without `interface`, a crash or a stop reset phones' connections

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/fence-hook-without-interface-resets-connections`.

**How it showed.** A kill reset 6 to 12 of 12 connections, and an orderly stop about 3.

**Cause.** Only the code that adds an address to an interface put it behind the gate. So the last holder's kernel reset what came until the cloud had moved the address, and the heir's did so until it had adopted.

**Fix.** Such an address is guarded when it is held or drawn, and muted when it is released.

**Test.** `TestAHooksAddressIsBehindTheGateWithoutAnInterface`.

**Cost.** Nothing says when such an address has left the machine, so no other program there can send from it until the gate's table is deleted.
