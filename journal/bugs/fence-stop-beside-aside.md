# A server did not drain to one that was set aside

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-stop-beside-aside`.

**How it showed.** The only other server had been set aside because its few idle phones were switched off. SIGTERM then ended in a takeover, with 600 re-INVITEs for 300 calls.

**Cause.** The drain took that server for one that an operator had drained, and it stayed aside though no other took work.

**Fix.** A server ends its time aside when no other takes work, and a drain waits for that.

**Test.** `TestAServerThatIsSetAsideTakesTheWorkOfTheLastOther`. The script counts no re-INVITE, and a gap of 41 ms.

**Cost.** None.
