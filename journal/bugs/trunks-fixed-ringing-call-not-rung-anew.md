# A ringing call got 503 while its trunk moved to a new address

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** With fixed addresses, the carrier got CANCEL and no new INVITE when the trunk's address died.

**Cause.** A trunk has no flows until it has registered from its new address, and the hunt asked only once.

**Fix.** A call that has nowhere else to go waits up to 4 s for a trunk that is moving. That holds for new calls too.

**Test.** `TestARingingCallWaitsForItsTrunksNewAddress`. The script is `test/repro/trunks-fixed-ringing-call-not-rung-anew`.

**Cost.** The 503 comes 4 s later if the trunk does not come back.
