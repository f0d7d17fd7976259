# A site's cut from its phones cost them two re-INVITEs

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/takeover-cut-from-phones-reinvites-twice`.

**How it showed.** Phones on TCP and TLS got a re-INVITE of the replaced owner's as their connections moved, and the heir's just after it.

**Cause.** Their audio had stopped, so the old owner probed them. It followed the unanswered OPTIONS with a re-INVITE, which waited in the connection.

**Fix.** While its server is known to be cut off, a probe on a connection simply waits. TCP repeats it.

**Test.** `TestAProbeThatWaitsInAConnectionThroughACutBringsNoReinvite`.

**What is left.** A server with fewer than eight hosts to ask takes about 2 s to find its cut, and has sent the re-INVITE by then.
