# A drain let idle connections' NAT mappings lapse

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** After a drain, idle TCP and TLS phones behind a NAT that keeps a mapping for 30 s were listed and did not ring.

**Cause.** The restored socket sent nothing, and its 25 s keep-alive timer began afresh.

**Fix.** An heir cannot know how long a connection was quiet. So it sends a TCP keep-alive every second on each connection that it takes on, until the peer answers.

**Test.** `TestAnInheritedConnectionIsProbedUntilItsPhoneAnswers`. The script is `test/repro/phones-move-loses-nat-mapping`.

**Cost.** About two empty segments each way for each connection, in the seconds after a move.
