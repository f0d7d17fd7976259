# While no server has a BGP session over IPv6, a lost server's call with a TCP phone on IPv6 is never claimed, and no address ever goes home

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** the BYE gets no answer. 30 s later the call is still listed as stranded and has no record, and a, which is steady, has not got its IPv4 address back.

**Cause, as read in the code:** probably that Transport.Undelivered resets a connection with a lost owner's message only while site.reaches, but an address without a session is never drawn (internal/sip/transport/undelivered.go, drawn.go). So Takeover.claimRound waits for good. The lost server then stays in the view, and Server.sendHome does nothing while Takeover.Active (internal/server/server.go).

**Test.** [The script](../../test/repro/fence-bgp-call-never-claimed) has the steps, and is expected to fail.
