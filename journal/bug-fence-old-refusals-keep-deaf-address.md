# Old refusals keep an address on a server whose audio is blocked

**Found by.** A model that tested fencing, takeover and the moving of addresses, and had written none of it.

**How it showed.** Two calls were quiet for 10 s, so their address moved away and back. After 30 s of talk the server's audio ports were blocked, and the calls stayed silent beside a healthy server.

**Cause.** `Address.Refusals` is reset only by a move that is no refusal, and never by the address being served. At 2, `health.Serving` only names the trouble.

It is open.

**Test.** `test/repro/fence-old-refusals-keep-deaf-address`.
