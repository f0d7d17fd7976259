# A phone on TCP or TLS is unheard for a while after an outage in which its server was lost

**Open** for phones that get no ICMP or lack RFC 6069. It is fixed for those that run Linux.

**Found by** the audit, and [left as a caveat](phones-stalled-after-outage.md) until a model that reviewed the manual listed it.

**How it shows.** A phone sends while its server is dead and the store cannot name an heir. Its TCP doubles its timer at each try. The heir adopts the connection, but nothing that the phone sends arrives before that timer fires, which can take as long again as the outage.

**Cause.** Only the phone has those bytes, and no TCP segment makes a sender repeat them early.

**Fix.** When the phone's ACK shows that it has sent more than the heir has, the heir sends up to 16 ICMP messages "host unreachable" for the first missing byte, 20 ms apart. By RFC 6069 each undoes one doubling. After an outage of 13 s, the test's phone was heard within 1 s, and without the messages after 13 s.

**What is left.** Another TCP takes the messages for a soft error, and a firewall may drop them. Only Linux was tried. A reset would reach every phone, but would lose its bytes and leave some phones unreachable for minutes.

Three ways to do it within TCP were thought through, and none was built. A SACK for the first missing byte would make Linux repeat it as reneged, but Linux discards a block that begins there. Duplicate ACKs start no retransmission after a time-out. An ACK for a guessed first byte would acknowledge what nobody has.
Two more fail too. An ACK for a byte that the holder had kept in reserve would restart any TCP, but a byte that stays unacknowledged has the phone time out in ordinary use. A window that closes and opens releases only bytes that have never been sent.

**Test.** `TestAPhoneWhoseBytesWereLostInAnOutageIsHeardSoonAfterIt`. `TestAPhoneThatGetsNoHintIsHeardSoonAfterAnOutage`, under the build tag `open`, shows what is left.

**Cost.** A program that has asked its kernel to treat soft errors as hard ones loses its stalled connection, and reconnects.
