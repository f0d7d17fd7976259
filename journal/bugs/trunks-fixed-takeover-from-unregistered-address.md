# A takeover's re-INVITE came from an address that the carrier did not know

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** With fixed addresses, a carrier that takes requests only from the registered address refused some calls' re-INVITEs, and the third refusal ended each.

**Cause.** While the trunk's new address was registering, the new owner sent from its own, and never went back.

**Fix.** Such a leg is marked. Its refusals end nothing for 30 tries, and as soon as the trunk has an address, a re-INVITE or BYE that is due or unanswered leaves from there. Waiting for the registration instead would delay the audio of every carrier that takes requests from anywhere.

**Test.** `TestACallReturnsToItsTrunksAddressOnceThatHasRegistered`. The script is `test/repro/trunks-fixed-takeover-from-unregistered-address`.

**Cost.** Such a carrier's audio returns up to about 0.5 s after the registration if it refuses, and at the next retransmission if it is silent.
