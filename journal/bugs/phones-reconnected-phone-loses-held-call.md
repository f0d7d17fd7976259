# A phone that had reconnected lost its held call

**Found by** a model that tested the server with scripted phones and carriers and had written none of it.

**How it showed.** A NAT forgot two TCP phones' connections, and they connected and registered anew. One's held call was cleared after 53 s, and the other got no BYE.

**Cause.** A call leaves a connection only when that fails, and nothing made the old one fail.

**Fix.** When a binding leaves a connection, that connection is probed, and reset if it answers nothing for 10 s. What it had not acknowledged fails to its calls, which then find the new flow. Any other phone's connection is reset after 30 s without progress.

**Test.** `TestAPhonesForgottenConnectionFailsOnceItHasAnother` and `TestAnHeirTellsACallOfAMessageThatNeverArrives`. The script is `test/repro/phones-reconnected-phone-loses-held-call`.

**Cost.** A message to such a phone is up to 11 s late.

**The first try fell short.** In the script the server often takes itself for cut off and gives the address away. The heir then knew neither that the connection was replaced nor whose BYE it held. A connection's parcel now carries both.

**Rejected.** Resetting every stalled connection after 10 s would cut off a phone whose network is away for a moment, and baresip takes minutes to return.
