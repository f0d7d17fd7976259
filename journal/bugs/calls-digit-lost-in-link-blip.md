# A confirmed digit for an end on TCP was lost in a blip between servers

**Found by** a model that checked a record of load and faults against the promises, and had written none of the code.

**How it showed.** The link from a call's owner to the server of its carrier was down for 1.3 s, and nobody was replaced. A digit that the phone sent in that time got 200 and never reached the carrier.

**Cause.** The link breaks after 1 s and drops the order to send the INFO. `digit.spare` leaves out every copy for a connection unless the leg knows of a fault, and a gap in the link is not told to it.

**Fix.** Such a digit [is no longer confirmed](digit-confirmed-and-dropped.md): its sender gets 500 after 3 s. It is still not delivered. The owner cannot tell whether the link lost the order or the response, so a copy could be played twice.
A holder that remembered the digits it had sent could take copies. That was not built.

**Test.** `TestDigitIsConfirmedOnlyIfItArrives`, and `test/repro/calls-digit-lost-in-link-blip`. The script first asked for both digits, and waited for the first one's 200 before it ended the blip. It now asks that exactly the confirmed ones arrive.

**Cost.** None beyond [that of confirming a digit late](digit-confirmed-and-dropped.md): one more write for each digit. A digit that meets such a blip must be pressed again, and the leg's later requests wait behind it for 3 s.
