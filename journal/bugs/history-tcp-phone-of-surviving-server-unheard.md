# A surviving server left its TCP phones backing off

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/history-tcp-phone-of-surviving-server-unheard`.

**How it showed.** After an outage of 60 s, an emergency call got no response.

**Cause.** Only an heir sent the hints of RFC 6069.

**Fix.** After an outage, the transport probes its connections, and hastens each peer that has sent bytes which never came.

**Test.** `TestAServerThatOutlivesAnOutageFindsThePhonesThatBackOff`.

**Cost.** Up to six probes for each connection after an outage of over 1.1 s. That was not measured at full size.
