# A Contact for TLS named port 5060

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** A URI that we called over TLS, or a TLS carrier whose trunk had just lost its address, could not reach us with its own requests.

**Cause.** The server's own address came with the plain port, whatever the transport.

**Fix.** A TLS flow takes the TLS port, and keeps it when it changes address.

**Test.** `TestAContactForTLSKeepsItsPortWhileTheTrunkHasNoAddress` and `TestAURIOnTLSIsGivenOurTLSPort`. The script is `test/repro/trunks-tls-contact-names-plain-port`.

**Cost.** None.
