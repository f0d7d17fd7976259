# Bills that do not depend on the order in which a call reads its messages

**The problem.** After an outage each server replays what it kept, and the owner's own messages come first. Testers got another bill, another cause or a lost answer, depending on where the trunk was. Times were also taken from a step whose messages then waited 15 s for the store.

**The options.**

1. Hold each call after an outage, and sort what comes by its arrival. I did not build this. Servers get their leases back at different times, and a 200 whose first copies died at the router comes up to 4 s later. A wait long enough for those would delay every call, emergency calls too.
2. Have each decision wait only for the message that could overturn it, and date it by that message. A ring time waits for a callee that has not spoken since the fault. A cancelled leg's line waits for its final response. A leg's end follows our BYE until that has left. A BYE that is read later may still name who hung up.

I chose the second. It delays only records and the ring times that end near a fault. The step's clock still has the same type as an arrival's, so the compiler does not enforce this.

**Other tenants.** Their bills were sums of lengths, bounded by the call's. A sum cannot tell that two legs overlapped, or that part of a leg lay in another call. The call now keeps spans of time for each tenant, in the type that already kept its silences, and the record has the result. Giving each leg's line a start and an end would have shown the same, but would have grown every record.
