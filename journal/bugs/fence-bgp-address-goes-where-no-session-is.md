# An address went to a server without a BGP session for it

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/fence-bgp-address-goes-where-no-session-is`.

**How it showed.** Each such move cost about a second of silence.

**Cause.** The plan ignored `Server.Unrouted`.

**Fix.** Heirs, standbys and homes are chosen by `Server.CanServe`.

**Test.** `TestAServerWithoutASessionIsGivenNoAddressOfThatFamily`.

**Cost.** None is known.
