# A busy server that was cut off moved its addresses last

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-busy-cut-off`.

**How it showed.** With 2,500 calls from two hosts, a cut from the phones gave over 6 s of silence.

**Cause.** Such a server is drained, and a drain moved addresses only after every call, at 1,000 a second.

**Fix.** A server that is drained for being cut off moves its addresses at once, while it hands over the calls.

**Test.** `TestTheAddressesOfAServerThatIsCutOffWaitForNoCall`. The script's worst silence was 2,983 ms with 2,500 calls.

**Cost.** None.
