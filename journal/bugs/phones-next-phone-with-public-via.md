# The next phone on a NAT's port got the last one's calls and lamps if it used STUN

**Found by** a model that tested the fixes to phones and connections and had written none of them.

**How it showed.** A phone with a private address in its Via was switched off. Another tenant's phone got its port, and registered with the public address in its Via. It rang for the first phone's call, and was sent its lamps with the caller's name. The reverse order did the same.

**Cause.** The registrar and the lamps each passed over a request whose Via names its source, since one phone may change from the private address to the public one by itself.

**Fix.** Both now use one rule, `registrar.Occupant`. A private and a public Via on one port are two devices, unless they share an extension, or a tenant and a `User-Agent`. A device that has shown both addresses is known by both, and its bindings say so for an heir.

**Test.** `TestWhichRequestsFromOnePortAreOnePhones` and `TestLampsDoNotGoToTheNextPhoneOnANATsPort`. The script is `test/repro/phones-next-phone-with-public-via`.

**Cost.** One more field in a binding. A phone whose lines belong to two tenants and share a port, one always with STUN and one always without, looks like two phones, and only the line that registered last rings. Turning STUN off, as the manual asks, mends that.

**What cannot be known.** Two phones of one tenant and one model, of which one uses STUN, send what two lines of one phone would. They are taken for one, so that no registered line stops ringing.
