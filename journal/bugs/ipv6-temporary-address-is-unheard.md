# A phone whose audio came from a newer temporary IPv6 address was not heard

**Fixed.**

**Who found it.** A model that read this part and had written none of it.

**How it showed.** In a test, its packets were dropped as a stranger's.

**Cause.** The latch considered only the addresses of the signalling and the SDP.

**Fix.** It also takes a steady stream from the SDP's port in the signalling's /64. A named address always displaces that.

**Test.** `TestAPhoneIsHeardFromANewerTemporaryAddress`.

**Cost.** A neighbour in the /64 who knows both ports could take the audio until the phone sends, much as one behind the same NAT can.
