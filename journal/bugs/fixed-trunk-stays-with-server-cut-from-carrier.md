# With fixed addresses, a trunk stayed with a server that was cut from its carrier

**Fixed.**

**Who found it.** A model that tested the trunks, and had written none of them.

**How it showed.** A trunk stayed down, although two other servers reached its carrier. Its calls got 503.

**Cause.** Only the trunk's address was ever passed on, and a fixed one cannot move. Nor did any other server probe the carrier of such a trunk.

**Fix.** Others probe it now. A holder that is outdone names the trunk in its entry, and the trunk takes the address of a server that the carrier answers. The first goes on probing, and withdraws the name once it is answered.
A trunk with an `address` moves too, as it does when that server is lost, and returns afterwards.

**Test.** `TestAServerWithAFixedAddressSendsATrunkAwayWhileItsCarrierAnswersOnlyOthers`, `TestATrunkLeavesAFixedAddressThatIsCutFromItsCarrier` and `test/repro/trunks-address-returns-to-server-cut-from-carrier --fixed`.

**Cost.** A server's entry has a new field, from level 3.
