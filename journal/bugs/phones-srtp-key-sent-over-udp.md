# A TLS call's key went out over UDP

**Found by** a model that tested the server with scripted and real phones and had written none of it.

**How it showed.** A phone with `require_encryption` sent a re-INVITE over UDP, and the 200 carried the call's key.

**Cause.** Only a first INVITE was judged, and a response goes by its request's flow. Copies of a request, a callback and a phone's spare flows were further ways out.

**Fix.** On a leg over TLS that has or is to get SRTP, an INVITE, UPDATE or PRACK by another transport gets 403 and changes nothing. Such a leg also moves only to flows over TLS. A BYE is still taken from any.

**Test.** `TestKeysOfACallOverTLSTravelNoOtherWay`. The script is `test/repro/phones-srtp-key-sent-over-udp`.

**Cost.** An encrypted phone whose only other flow is not TLS is reached again only when it reconnects.
