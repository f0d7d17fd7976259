# A feature server on TCP or TLS got 407 when it used an extension's name

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** Its calls in a colleague's name, and its NOTIFYs for a mailbox, were challenged.

**Cause.** A From that is a phone passed for a trunk's only from the host's own port, which a connection never has.

**Fix.** A connection from a feature server's address, on its transport, is the feature server's unless that phone has logged in on it.

**Test.** `TestFeatureServerOnAConnectionMayUseAPhonesName`. The script is `test/repro/trunks-tcp-feature-server-challenged`.

**Cost.** A phone that shares a feature server's address and transport is taken for that server until it has registered at the server that now has its connection. That address could already act for the tenant without a password.
