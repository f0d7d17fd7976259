# A TLS carrier that sends a warning before its ServerHello cannot be called

**Found by** a model that tested the fixes to phones and connections and had written none of them.

**How it showed.** A carrier on TLS 1.2 sent the warning `unrecognized_name` and then completed the handshake. The node dropped each such connection, and calls got 503. A build of bca1341, from before CBC connections could move, reaches the same carrier.

**Cause.** `noteServer` in `internal/sip/tlsrecord/handshake.go` looks for the server's random only in the first record, even if that is an alert. Without the random, the connection used to stay with crypto/tls. Now the handshake returns an error. By the code, a ServerHello whose first record ends before the random does fails in the same way.

**Fix.** The random is read from the start of the server's handshake, whatever records that came in and whatever stood before it.

**Test.** `TestTheServersHelloMayFollowAWarningOrComeInPieces`. The script is `test/repro/trunks-tls-warning-before-hello`.
