# A TLS trunk's calls went to a host whose certificate was for another name

**Found by** a model that tested calls and trunks and had written none of it.

**How it showed.** Two TLS trunks' names led to one address, whose certificate was for the first alone. The second's INVITE went out on the first's connection.

**Cause.** A connection was found by its addresses and ports alone.

**Fix.** A connection that we dial with TLS keeps its name, also through a move or a crash, and carries only that name's requests. Another name gets a connection and a handshake of its own. A response goes by the connection that brought its request.

**Test.** `TestATLSConnectionServesOnlyTheNameThatWasChecked`. The script is `test/repro/calls-tls-name-unchecked-on-shared-connection`.

**Cost.** One connection for each name, where there was one for each host. A connection that is inherited from the last release has no name, so another is dialled beside it.

**Rejected.** Checking the second name against the first certificate would refuse a host that picks its certificate by the name.
