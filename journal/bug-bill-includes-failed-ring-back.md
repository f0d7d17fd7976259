# A call is billed on while a transferor who has hung up is rung back in vain

**Open.**

**Found by** the lab, in `outage-at-peak`, seed 583014, at full size.

**How it shows.** Four of 25,196 calls were billed too long, three of them by 2.3 to 4.0 s. In each of those three a phone on TCP or TLS began an attended transfer in an outage, lost its connection, and hung up before the outage ended.

**Cause.** The phone could not have known that its transfer had failed, so it was rung back. That leg was not answered, and the caller was then cleared. The call's bill runs until then, as the carrier's own dialog did.
But [the manual](../docs/call-records.md#the-billed-length) ends a call when the first of its two talking ends leaves, and the lab judges by that. The phone's own leg was billed rightly.

**What was tried.** Nothing was built. Either a call whose transfer and ring-back both fail ends when its transferor left, or the rule and the lab must count a caller's wait for a transfer.
The same choice lies behind [the lab's bill for a transfer that was given up](changed-tests.md#the-labs-bill-for-a-transfer-that-its-phone-gave-up).

**Test.** `stayline lab run scenarios/outage-at-peak.yaml --seed 583014`, on 16 cores.
