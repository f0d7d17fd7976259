# A webhook that serves one request at a time could hang on a connection that we had given up

**Fixed.**

**Who found it.** A rerun of the script of [an earlier bug](records-serial-webhook-starved.md).

**How it showed.** On a crowded machine, 269 and 58 of 400 records had arrived after 60 s, none of them twice. With a receiver that takes 0.1 s or a little more, 2 of 8 runs showed it.

**Cause.** The receiver's listen queue was full, so it dropped a new connection's packets. Our kernel gave that connection up after 3 s without a reset, just as its handshake got through. `ss` showed the receiver waiting on it for a request, and so serving nobody.

**Fix.** The sender resets such a connection itself. In 12 crowded runs with that slower receiver, none hung. Nine had all records within 60 s, and three had 383 or more.

**What failed.** We first kept few requests in flight while their answers seemed to wait for each other. A request whose SYN is dropped makes the others look quick, so the queue overflowed all the same, and 11 of 12 crowded runs failed.

**Test.** `TestAReceiverIsToldOfAConnectionThatIsGivenUp`, and [the script](../../test/repro/records-serial-webhook-starved).

**Cost.** None.
