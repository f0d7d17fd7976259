# The next phone on a NAT's port gets the last one's calls and lamps if it uses STUN

**Found by** a model that tested the fixes to phones and connections and had written none of them.

**How it showed.** A phone with a private address in its Via was switched off. Another tenant's phone got its port, and registered with the public address in its Via. It rang for the first phone's call, and was sent its lamps with the caller's name. The manual excepts only two phones that both use the public address.

**Cause.** `registrar.SentBy` is empty for a Via that names the source, and the seats of the registrar and of the lamps pass over such a request. One phone may change from the private address to the public one by itself, so a fix has to tell that from another tenant's phone.

It is open.

**Test.** The script is `test/repro/phones-next-phone-with-public-via`.
