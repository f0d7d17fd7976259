# SIP that waited for ARP left from an address that had moved

**Fixed.**

**Who found it.** The audit, with seed 12163. It was then excused, until a model that read the changes to the judges, and had written none of them, pointed that out.

**How it showed.** A server was cut off from its phones, and its address moved. About 1 s after the cut ended, a burst of old SIP left that server from the address. P3 has no such exception.

**Cause.** The kernel keeps packets for up to 3 s while ARP goes unanswered. The gate dropped audio that had waited there, but it did not time SIP.

**Fix.** The gate stamps all of an incarnation's packets, on UDP and TCP. The stamp replaces a connection's priority, so it comes after the rules that read that.

**Test.** `TestSIPThatWaitedForARPIsDropped`.

**Cost.** Where ARP takes over about 120 ms, the first copy of a message is dropped, and its repeat passes.
