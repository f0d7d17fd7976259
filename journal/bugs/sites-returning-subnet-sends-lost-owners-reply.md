# An address that returned sent its lost owner's 200

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/sites-returning-subnet-sends-lost-owners-reply`.

**How it showed.** With a subnet for each site, a server came back, adopted its old connections, and sent a phone a 200 of three seconds before the call's claim.

**Cause.** A claim does not wait for an address that no server can serve, on the belief that its connections are gone. Their backups still had them.

**Fix.** An address that has been out of reach resets each connection whose last checkpoint had a call's message. The others go on.

**Test.** `TestAnAddressThatReturnsDeliversNoMessageOfAFormerOwner`.

**Cost.** A checkpoint does not say that its last message has since arrived, so most phones that were in a call reconnect.
