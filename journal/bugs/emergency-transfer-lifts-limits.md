# A failed transfer to an emergency number lifted the limits, and a ringing one did not

**Found by** a model that read the emergency fixes and had written none of them.

**How it showed.** If the emergency service answered but shared no codec with the caller, the call went back to the transferor without any limit on its length. A call that reached `max_call_s` while its transfer to 911 rang was cut off.

**Cause.** The call was marked as an emergency at the answer, which is neither when the attempt begins nor when the transfer is made.

**Fix.** The leg carries the mark. The limit on length waits while such a leg is in the call, and the call takes the mark only when the two are connected.

**Test.** `TestTransferToAnEmergencyNumberLiftsTheLimitsOnlyWhileItStands`.

**Cost.** None.
