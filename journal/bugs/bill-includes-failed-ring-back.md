# A call was billed on while a transferor who had hung up was rung back in vain

**Found by** the lab, in `outage-at-peak`, seed 583014, at full size.

**How it showed.** Three of 25,196 calls were billed 2.3 to 4.0 s too long. In each a phone on TCP or TLS began an attended transfer in an outage, lost its connection, and hung up before the outage ended.
A fourth was billed 37 s too long while the target of a blind transfer rang. An excuse in the lab's judge hid that one.

**Cause.** A transferor's leg did not bound its call, since the transferee was to get a new party. When it got none, the call ran until the transferee was cleared or hung up. That needs no fault.

**Fix.** [The manual's rule](../../docs/reference/call-records.md#the-billed-length) stands. A call that ends while its transfer is not made ends when its transferor left. The transfer keeps that time, so an heir knows it.
The transferee's own leg keeps its whole length, which is what a carrier bills. The excuses for this wait are gone from the judges of the lab and of the simulation.

**Test.** `TestCallWhoseTransferIsNeverMadeEndsWhenItsTransferorLeft` and `TestCallWhoseTransferorLeftInAnOutageEndsThen`. The lab's judge has a doctored run that the excuse would have passed.

**Cost.** A stored transfer has one more optional field, which an older server ignores.
