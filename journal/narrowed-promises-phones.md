# The narrowed promises to phones

The specification says: "A registration answered 200 OK stays reachable through any single server crash", and "A moved address must not make 60,000 phones re-register at once and overload the survivors." The ids are those of [the list of promises](../test/repro/promises.md).

**N18 and K1, connections that one crash resets.** Fixed for [CBC](bugs/phones-cbc-connection-reset.md), [a phone that is far behind](bugs/phones-far-behind-reset.md), [bytes of the last millisecond](bugs/phones-busy-connection-gap.md) and [a carrier's own connection](bugs/trunks-carriers-own-connection-reset.md).
Four reasons are left, and none is a single crash of a sound cluster of this release. A server without any backup has first lost its way to every other server. An heir at its limit has no file for the socket.
The operator may have turned the kernel's gate off, or chosen `loopback`, where a frozen server keeps the socket. And a server of the last release lacks these fixes.

**N26, the backup dies too.** [Fixed](bugs/phones-holder-and-backup-lost.md) for any three servers at once. The specification promises one.

**N26, bystanders in a boot storm, and that line of commits 2a58981 and c51eba5.** This is not promised, and the manual now says what happens. `boot-storm` was cut down to 4 servers on 3 cores. With 9,000 phones it passed, with no bystander.
With 26,000 it was void, since the lab itself ran 1.5 s late, and it failed on several limits, among them 787 bystanders. Of its 1,422 reconnections, 1,421 were by flows that had been switched on at least 10 s earlier and had had no 200 since.
The lab's phones give a connection up after 10 s without an answer. No server logged a reset at an adoption. The last reconnection was not traced.

**K7, connections that a drain resets.** Fixed for [a phone that is far behind](bugs/phones-far-behind-reset-in-drain.md). A connection in its TLS handshake has no registration or call, so the specification promises it nothing.
The rest follow from the operator's choice of `fixed` or `loopback` addresses, or of running without `CAP_NET_ADMIN`. [A fixed address cannot be helped](reach-of-phones.md).

**c51eba5, the other lines on registration.** It removed the caveat that a registration can run out without a majority, which [stays removed](bugs/phones-pause-expires-bindings.md), and narrowed the wait of a drain to connections that cannot move.
Its lines on fixed addresses are settled with that mode.
