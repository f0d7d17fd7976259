# A muted phone behind NAT heard nothing after its address came back to a server that had just given it away

**Found by** a model that checked a record of clients' requests against the promises, and had written none of the code.

**How it showed.** In a rolling restart, a drain gave an address to the server that had released it 5 to 6 s before. A muted phone behind NAT then heard nothing until it spoke.

**Cause.** A relay forgets its tenure of an address up to 1 s before the anchors that it had there, and discarded those on a new hold only if it still knew the tenure. An order then reused the old anchor, which takes nothing of what the call has stored.

**Fix.** A hold always discards the address's released anchors.

**Test.** `TestAnAddressThatComesBackSoonTakesTheSourceThatItsCallHasStored`.

**Cost.** None.
