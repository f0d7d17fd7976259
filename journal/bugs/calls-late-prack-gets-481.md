# A PRACK that came after the ACK got 481

**Fixed.**

**Who found it.** A model that checked a record of calls through faults, and had written none of the code.

**How it showed.** One lost copy and a quick answer drew a 481 in a live call, on which a phone may hang up.

**Cause.** The leg had forgotten its INVITE, and so knew of nothing to acknowledge.

**Fix.** A caller that is talking gets 200 for a PRACK without an offer.

**Test.** `TestAPRACKThatItsACKOvertookIsAccepted`
