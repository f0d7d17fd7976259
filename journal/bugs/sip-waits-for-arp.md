# SIP that waited for ARP leaves from an address that has moved

**Open.**

**Who found it.** The audit, with seed 12163. It was then excused, until a model that read the changes to the judges, and had written none of them, pointed that out.

**How it shows.** A server is cut off from its phones, and its address moves. About 1 s after the cut ends, a burst of old SIP leaves that server from the address. P3 has no such exception.

**Cause.** The kernel keeps packets for up to 3 s while ARP goes unanswered. The gate drops audio that has waited there, but it does not time SIP.

**Fix.** None was tried. The gate's stamp in `internal/cluster/gate/freshness.go` could cover SIP too.

**Test.** The audit counts such a burst as a breach again. It shows only in some runs.

    test/open/audit --seed 12163 --services --faults no-phones
