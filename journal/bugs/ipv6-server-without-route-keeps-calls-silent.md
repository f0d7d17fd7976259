# A server without an IPv6 route kept its IPv6 address

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/ipv6-server-without-route-keeps-calls-silent`.

**How it showed.** Its IPv6 phones heard nothing, and their emergency call rang nobody.

**Cause.** One answer of any end, at any address, counted for the whole server.

**Fix.** Each address is watched by its own registered phones (`server/health/ways.go`). If all fall silent while other ends answer, the address is handed over without a fence, unless most servers find the same.

**Test.** `TestAnAnswerByOneWayHidesNoCutOfAnother`; against false alarms, `TestPhonesThatAreGoneOrSlowMoveNoAddress` and the script `fence-silent-office-replaces-nobody`.

**Cost.** Up to two more OPTIONS a second for each address. An office that has all the phones of one address and goes dark looks like a cut, so that address moves. An address that cannot move, or has one phone or two idle ones, stays. The first version asked one further phone a round, and moved an address of which two phones in thirty still answered.
