# A trunk did not register again when its registrar left DNS

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** Calls got 403 both ways until the next refresh, and `status` showed no trouble.

**Cause.** The host was dropped, and nothing asked for a new registration.

**Fix.** The trunk registers with a listed host at once. The old one stays a host until its registration expires, so its calls are still taken.

**Test.** `TestATrunkRegistersAnewWhenItsRegistrarLeavesDNS`. The script is `test/repro/trunks-registrar-leaves-dns`.

**Cost.** The Contact is not removed at the old host, since that would remove the new registration where hosts share them.
