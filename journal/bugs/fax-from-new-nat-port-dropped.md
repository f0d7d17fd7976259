# T.38 was dropped if a NAT gave it a new port

**Fixed.**

**Who found it.** A model that tried other systems' public reports.

**How it showed.** A phone kept its SDP's port, its NAT did not, and no packet of the fax passed.

**Cause.** A fax's source gave way only to the address in the SDP.

**Fix.** Another port of the same address takes over with the first or the next sequence number. That can be guessed, so one wrong number ends such moves, and a displaced port that goes on wins the fax back for good.

**Test.** `TestFaxIsFollowedToANewMappingUnlessSomebodyGuesses`.

**Cost.** A neighbour behind the same NAT who finds the anchor and guesses right at once gets the fax's packets until the machine sends its next. At a fax's start, the number is easy to guess.
