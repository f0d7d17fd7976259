# A phone whose REFER went to a lost address hung up 32 s later

**Fixed** for a phone that sends another request first.

**Who found it.** A model that ran `sites-fixed` on 60 machines, and read each lost call.

**How it showed.** All 3 saved calls that the run lost were of one kind. A phone on UDP sent REFER to its dead fixed address, within 0.6 s of the loss. It accepted our re-INVITE, gave the transfer up after 15 s with a re-INVITE of its own, and hung up when the REFER timed out.

**Cause.** Only a 491 made us replace a dialog, and a pending REFER draws none. [We had thought](../stranded-reinvites.md#a-refer-to-the-dead-address) that the next request would be the BYE.

**Fix.** For 36 s after a phone has lost its address, a request whose CSeq shows a gap brings an INVITE with `Replaces`, once the phone does not hold. A callee's first request can show no gap, so a re-INVITE on UDP counts as one if its CSeq is above 1.

**Cost.** A callee on UDP that starts its CSeq elsewhere, and refreshes or resumes its call in those 36 s, gets a new dialog that it did not need. No real phone was tried.

**What is left.** A phone that sends nothing until its REFER times out may still hang up, and so may one that holds until then or lacks `Replaces`.

**Test.** `TestAPhoneWhoseRequestWentToALostAddressGetsANewDialog`.
