# A server kept an address that it could not announce

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-unannounced-address`.

**How it showed.** An heir whose interface was down, or whose hook the cloud refused, kept the lost server's address. Its saved calls stayed silent beside a healthy server.

**Cause.** A failed announcement or hook was only logged. The probes of `health.Reach` count only once an address is drawn, so nothing ever judged one that was not, and the plan knew nothing of it.

**Fix.** `health.Serving` now holds one rule: a server that does not serve a floating address names the trouble `address_unserved`, marks itself `Unfit` after 0.5 s, and after 1 s hands the address to a server that is not unfit. It keeps the addresses that work, and with no such server it keeps trying. The plan gives an unfit server work only when no other is left. Two faults that no step reports count too: a hook that still runs 3.5 s after a crash, and an announced address at which nothing arrives though INVITEs leave from it.

**Test.** `TestAnHeirThatDoesNotServeAnAddressGivesItUp`, `TestAServerThatKnowsThatItCannotDrawIsGivenNoAddress`, `TestAFaultOfAllServersMovesNoAddress` and `TestAFailingHookIsAFaultUntilItSucceeds`. The script's worst silence was 223 ms, 1,162 ms with `--return` and 1,500 ms with `--hook`.

**Cost.** A server's entry has the new field 60 and an address the field 9; the last release ignores both. Each server asks the kernel about its interface ten times a second. A hook that takes over 3.5 s on a server where it has never been as slow is given up once, which adds 3.5 s to that takeover.

**What failed, or is left.** Fencing the server was rejected: when the cloud's API fails for all, that would move addresses that work to servers that cannot draw them. The limit for a running hook was 2.5 s at first. With a hook of 3 s on every server that made the silence 6.0 s, so it was raised.

An heir whose interface went down just before the crash lost all ten TCP connections of a trial, since it tried to adopt them without a route. It now opens no SIP socket while the interface is down, and the next holder adopts them.
