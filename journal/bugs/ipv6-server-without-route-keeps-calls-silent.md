# A server that has lost its IPv6 route keeps its IPv6 address, whose phones hear nothing and cannot call 911

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested IPv6 and had written none of it.

**How it showed:** a still receives IPv6 but can send none. After 25 s it still has the address, the phones have heard nothing, and the emergency call has rung nobody.

**Cause, as read in the code:** probably internal/server/health/reach.go, which counts the probes of both families together, and serving.go there, which asks only what arrives.

**Test.** [The script](../../test/repro/ipv6-server-without-route-keeps-calls-silent) has the steps, and is expected to fail.
