# An address that returns at once loses its connection to a carrier

**Found by** a model that checked a record of load and faults against the promises, and had written none of the code.

**How it showed.** A server was stopped in good order 0.14 s after its address had come home. The address went back to the server that had just had it, which reset the connection to a carrier on TCP.

**Cause.** `pack` leaves a dialled socket open until 400 ms after the release. The same server cannot make it again meanwhile, from the parcel or from the mark.

**Fix.** Before it makes a connection's socket, a server closes in silence the one that it still has for the same ports.

**Cost.** None.

**Test.** `TestADialledConnectionComesStraightBackWithItsAddress`. The script is `test/repro/trunks-connection-reset-when-address-bounces`.
