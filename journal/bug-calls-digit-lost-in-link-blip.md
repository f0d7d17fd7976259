# A digit for an end on TCP is lost in a blip between servers

**Found by** a model that checked a record of load and faults against the promises, and had written none of the code.

**How it showed.** The link from a call's owner to the server of its carrier was down for 1.3 s, and nobody was replaced. A digit that the phone sent in that time got 200 and never reached the carrier.

**Cause.** The link breaks after 1 s and drops the order to send the INFO. `digit.spare` leaves out every copy for a connection unless the leg knows of a fault, and a gap in the link is not told to it.

It is open.

**Test.** `test/repro/calls-digit-lost-in-link-blip`.
