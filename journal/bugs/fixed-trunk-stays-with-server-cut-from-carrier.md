# With fixed addresses, a trunk stays with a server that is cut from its carrier

**Open.**

**Who found it.** A model that tested the trunks, and had written none of them.

**How it shows.** A trunk that is pinned to no address stays down, although two other servers reach its carrier. Its calls get 503.

**Cause.** Only the trunk's address is ever passed on, and a fixed one cannot move. The trunk itself would have to take another address. No fix has been tried.

**Test.**

    test/repro/trunks-address-returns-to-server-cut-from-carrier --fixed
