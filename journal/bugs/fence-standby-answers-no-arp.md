# A standby answers no ARP or neighbour solicitation, so in a long loan the router loses the address again every 8 s

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** about every 8.5 s both calls fall silent for up to a second.

**Cause, as read in the code:** probably that a loan only announces the address, once a second; it is on no interface (incarnation.StandIn in internal/node/standing_in.go). The router's probes of its neighbour go unanswered, so it drops the entry, and has none until the next announcement.

**Test.** [The script](../../test/repro/fence-standby-answers-no-arp) has the steps, and is expected to fail.
