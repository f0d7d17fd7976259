# A drain with fixed addresses fenced its healthy heir

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-fixed-drain-fences-heir`.

**How it showed.** The standby reported `cut_off` 3 s after a drain and was fenced, again and again.

**Cause.** The heir holds the drained server's fixed address only in the store, yet probed that address's phones from it and counted their silence.

**Fix.** An end is probed only from an address that the server can send from.

**Test.** `TestAnAddressThatCannotBeSentFromIsNotProbedFrom`. In the script nobody is fenced, and the gap was 80 ms.

**Cost.** None.
