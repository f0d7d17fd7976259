# A fixed address that returned joined old and new calls

**Found by** a model that tested the system's limits and had written none of the code.

**How it showed.** A server restarted while its old calls' carrier still waited for re-INVITEs. With 120 anchors on the address, 3 to 5 new callers heard a party of an old call.

**Cause.** A holder whose quarter of the ports is full went on to the opposite one. A fixed address comes home two epochs later, so that was the very quarter which the lost holder had given out.

**Fix.** On a fixed address the neighbouring quarter comes second, and the opposite one last. Two tenures in a row then share no port until one has used half of them, which is 5,692 anchors by default.

**What is left.** If the heir that kept the address is lost too before the server returns, the epoch rises by another amount, and only the first quarter is kept apart, or after two such losses none.

**Test.** `TestAFixedAddressThatReturnsSharesNoPortWithItsLastTenure`. The script is `test/repro/audio-returned-address-joins-old-and-new-calls`.
