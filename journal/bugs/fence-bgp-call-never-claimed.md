# A call on an address without a BGP session was never claimed

**Open.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/fence-bgp-call-never-claimed`.

**How it showed.** The BYE got no answer, there was no record, and no address went home.

**Cause.** The claim waited for a connection that is reset only once its address is drawn.

**Tried.** Resetting it also where no router can be told of the address. The BYE then got 200 and the addresses went home, but the script found no record after 30 s, and a test of the transport never saw the claim freed. Neither was traced, and the change was taken back.

**Test.** Only the script.
