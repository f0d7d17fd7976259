# A phone on UDP that had sent its INVITE by TCP got no BYE

**How it showed.** A phone registered over UDP and sent one large INVITE by TCP, as RFC 3261 §18.1.1 asks. Once it had closed that connection, nothing of the call reached it.

**Cause.** A caller was known among its extension's devices only by its flow or by the very text of its Contact. The flow was new, and the Contact lacked a parameter of the REGISTER's.

**Fix.** Devices at the caller's IP address are ranked: the same Contact, then the same user, host and port, then the only device on UDP on the same machine. The last is for phones that put their TCP port in the Contact. Taking any device at that IP address would be simpler, but a wrong one answers 481 and ends the call. A caller on TLS is never matched loosely with a device on another transport.

**Test.** `TestCallerIsKnownAmongItsExtensionsDevices`, `TestPhoneOnUDPThatCalledByTCPGetsItsBye` and `test/repro/field-udp-phone-lost-with-tcp-invite`.
