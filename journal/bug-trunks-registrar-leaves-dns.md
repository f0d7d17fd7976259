# A trunk does not register again when its registrar leaves DNS

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A carrier's name came to lead to another healthy host. Until the next refresh, minutes later, calls from the host that held the registration got our 403, and ours got the new host's. The trunk showed as registered.

**Cause.** `setHosts` in `sip/trunk/hosts.go` drops the host that holds the registration, and does not call `registerSoon`. Nor is the Contact removed from the old host.

It is open.

**Test.** The script is `test/repro/trunks-registrar-leaves-dns`.
